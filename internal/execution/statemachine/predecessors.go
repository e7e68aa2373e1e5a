package statemachine

import (
	"encoding/binary"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// A Predecessor is the log on whose history another log was begun.
type Predecessor struct {
	Log      vsr.LogID
	Position ledger.Position // the last position that the two logs are known to share
}

func (p Predecessor) append(b []byte) []byte {
	return binary.AppendUvarint(append(b, p.Log[:]...), uint64(p.Position))
}

func readPredecessor(r *wire.Reader) (p Predecessor) {
	r.Fill(p.Log[:])
	p.Position = ledger.Position(r.Uvarint())
	return p
}

// earlierLogs returns the predecessor's own predecessors, and the logs that were given up for an earlier log's history.
// They are stored as one list. From [vsr.Version8] on, the zero Predecessor may end the first part.
func (s Settings) earlierLogs() (chain, replaced []Predecessor) {
	for r := wire.NewReader([]byte(s.earlier)); r.Len() > 0 && r.Err() == nil; {
		chain = append(chain, readPredecessor(r))
	}
	if i := slices.Index(chain, Predecessor{}); i >= 0 {
		return chain[:i:i], chain[i+1:]
	}
	return chain, nil
}

func encodeEarlierLogs(chain, replaced []Predecessor) string {
	if len(replaced) > 0 {
		chain = slices.Concat(chain, []Predecessor{{}}, replaced)
	}
	var b []byte
	for _, p := range chain {
		b = p.append(b)
	}
	return string(b)
}

// Predecessors returns the log's predecessor, then that log's, and so on, as far as [legacy.Rules.KeepsPredecessors] has kept them.
func (s Settings) Predecessors() (chain []Predecessor) {
	if s.Predecessor != (Predecessor{}) {
		chain = append(chain, s.Predecessor)
	}
	earlier, _ := s.earlierLogs()
	return append(chain, earlier...)
}

// Forks returns every log that the cluster is known to have run before this one, each with the last position that it shares with
// this one. Those are the predecessors, from the nearest on, and then the logs that were given up for an earlier log's history.
func (s Settings) Forks() []Predecessor {
	forks := s.Predecessors()
	for i := 1; i < len(forks); i++ {
		forks[i].Position = min(forks[i].Position, forks[i-1].Position)
	}
	_, replaced := s.earlierLogs()
	return append(forks, replaced...)
}

// Replacing follows [Settings.Continuing], and adds to the [Settings.Forks] of a new log at a cluster version.
// It is given some logs, with the last position that each shares with the predecessor.
func (s Settings) Replacing(logs []Predecessor, version vsr.Version) Settings {
	if version < vsr.Version8 {
		return s
	}
	chain, inherited := s.earlierLogs()
	var replaced []Predecessor
	for _, p := range slices.Concat(inherited, logs) {
		isKnown := func(known Predecessor) bool { return known.Log == p.Log }
		if !slices.ContainsFunc(slices.Concat(s.Predecessors(), replaced), isKnown) {
			replaced = append(replaced, Predecessor{p.Log, min(p.Position, s.Predecessor.Position)})
		}
	}
	s.earlier = encodeEarlierLogs(chain, replaced)
	return s
}

// Continuing returns the settings of a log that continues the log whose settings are s. See [Settings.ForkedAt].
func (s Settings) Continuing(old Predecessor, forkedAt int64, rules *Rules) Settings {
	if !rules.KeepsPredecessors {
		s.earlier, s.ForkedAt = "", 0 // a restore may have undone an upgrade
	} else if old.Log != s.Predecessor.Log { // a salvage that is run again finds its predecessor in place
		_, replaced := s.earlierLogs()
		s.earlier, s.ForkedAt = encodeEarlierLogs(s.Predecessors(), replaced), forkedAt
	}
	s.Predecessor = old
	return s
}
