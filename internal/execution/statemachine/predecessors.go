package statemachine

import (
	"encoding/binary"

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
	for r := wire.NewReader([]byte(s.earlier)); r.Len() > 0 && r.Err() == nil; {
		chain = append(chain, readPredecessor(r))
	}
	return chain
}

// Continuing returns the settings of a log that continues the log whose settings are s. See [Settings.ForkedAt].
func (s Settings) Continuing(old Predecessor, forkedAt int64, rules *Rules) Settings {
	if !rules.KeepsPredecessors {
		s.earlier, s.ForkedAt = "", 0 // a restore may have undone an upgrade
	} else if old.Log != s.Predecessor.Log { // a salvage that is run again finds its predecessor in place
		var b []byte
		for _, p := range s.Predecessors() {
			b = p.append(b)
		}
		s.earlier, s.ForkedAt = string(b), forkedAt
	}
	s.Predecessor = old
	return s
}
