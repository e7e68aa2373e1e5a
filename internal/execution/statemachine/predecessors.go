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

// Predecessors returns the log's predecessor, then that log's, and so on, as far as [legacy.Rules.KeepsPredecessors] has kept them.
func (s Settings) Predecessors() (chain []Predecessor) {
	if s.Predecessor != (Predecessor{}) {
		chain = append(chain, s.Predecessor)
	}
	return append(chain, decodePredecessors(s.earlier)...)
}

func decodePredecessors(encoded string) (list []Predecessor) {
	for r := wire.NewReader([]byte(encoded)); r.Len() > 0 && r.Err() == nil; {
		list = append(list, readPredecessor(r))
	}
	return list
}

func encodePredecessors(list []Predecessor) string {
	var b []byte
	for _, p := range list {
		b = p.append(b)
	}
	return string(b)
}

// Forks returns every log that the cluster is known to have run before this one, each with the last position that it shares with
// this one. Those are the predecessors, from the nearest on, and then the logs that were given up for an earlier log's history.
func (s Settings) Forks() []Predecessor {
	forks := s.Predecessors()
	for i := 1; i < len(forks); i++ {
		forks[i].Position = min(forks[i].Position, forks[i-1].Position)
	}
	return append(forks, decodePredecessors(s.replaced)...)
}

// Replacing follows [Settings.Continuing], and adds to the [Settings.Forks] of a new log at a cluster version.
// It is given some logs, with the last position that each shares with the predecessor.
func (s Settings) Replacing(logs []Predecessor, version vsr.Version) Settings {
	if version < vsr.Version8 {
		return s
	}
	var replaced []Predecessor
	for _, p := range slices.Concat(decodePredecessors(s.replaced), logs) {
		isKnown := func(known Predecessor) bool { return known.Log == p.Log }
		if !slices.ContainsFunc(slices.Concat(s.Predecessors(), replaced), isKnown) {
			replaced = append(replaced, Predecessor{p.Log, min(p.Position, s.Predecessor.Position)})
		}
	}
	s.replaced = encodePredecessors(replaced)
	return s
}

// Continuing returns the settings of a log that continues the log whose settings are s. See [Settings.ForkedAt].
func (s Settings) Continuing(old Predecessor, forkedAt int64, rules *Rules) Settings {
	if !rules.KeepsPredecessors {
		s.earlier, s.ForkedAt = "", 0 // a restore may have undone an upgrade
	} else if old.Log != s.Predecessor.Log { // a salvage that is run again finds its predecessor in place
		s.earlier, s.ForkedAt = encodePredecessors(s.Predecessors()), forkedAt
	}
	s.Predecessor = old
	return s
}
