package replica

import "github.com/ledgerlog/ledgerlog/internal/base/work"

// A strandedReader gives the protocol the entries that the log has kept from past a hole, one read at a time.
type strandedReader struct {
	*shared
	reading bool
}

// step begins a read if the protocol wants one.
func (s *strandedReader) step() {
	if s.reading {
		return
	}
	if ended, wanted := s.protocol.WantsStranded(); wanted {
		s.read(func() (func(), error) {
			found, err := s.log.LocateStranded(ended)
			return func() { s.protocol.SetStranded(found) }, err
		})
	} else if from := s.protocol.NextStranded(); from != 0 {
		s.read(func() (func(), error) {
			entries, err := s.log.ReadStranded(from)
			return func() { s.protocol.JoinStranded(entries) }, err
		})
	}
}

// read runs a job off the loop, and reports its result even after an error.
func (s *strandedReader) read(job func() (report func(), err error)) {
	s.reading = true
	s.env.Go(work.Serve, func() func() {
		report, err := job()
		return func() {
			s.readClock()
			s.reading = false
			if err != nil {
				s.logger.Warn("cannot read the entries past the damage in the log, so this disk counts as blank until a peer has them", "error", err)
			}
			report()
		}
	})
}
