package replica

import "github.com/ledgerlog/ledgerlog/internal/base/work"

// A strandedReader gives the protocol the entries that the log has kept from past a hole, one read at a time.
type strandedReader struct {
	*shared
	reading bool
}

// step begins a read if the protocol wants one.
func (s *strandedReader) step() {
	from := s.protocol.NextStranded()
	if from == 0 || s.reading {
		return
	}
	s.reading = true
	s.env.Go(work.Serve, func() func() {
		entries, err := s.log.ReadStranded(from)
		return func() {
			s.readClock()
			s.reading = false
			if err != nil {
				s.logger.Warn("cannot read the entries past the damage in the log, so this disk counts as blank until a peer has them", "error", err)
			}
			s.protocol.JoinStranded(entries)
		}
	})
}
