package statemachine

import (
	"encoding/binary"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// An aheadGroup has the seconds of some thinned ids that were [datedAhead], and whose receipts are still kept. The receipts
// are all in one file, so they are dropped together. Until then a look-up finds those ids, and need doubt no other.
type aheadGroup struct {
	position ledger.Position // any position in that file
	seconds  closedSeconds
}

// regroupAhead follows the merging and dropping of files of kept receipts, and leaves at most one group for each file.
// fileOf returns the first position of the file that stands for a position.
func (s *spentIDs) regroupAhead(fileOf func(ledger.Position) ledger.Position) {
	var groups []aheadGroup // snapshots share the old slice
	for _, g := range s.keptAhead {
		switch last := len(groups) - 1; {
		case g.position <= s.forgottenThrough:
			s.ahead = s.ahead.with(g.seconds.ranges())
		case last >= 0 && fileOf(g.position) == fileOf(groups[last].position):
			groups[last].seconds = groups[last].seconds.with(g.seconds.ranges())
		default:
			groups = append(groups, g)
		}
	}
	s.keptAhead = groups
}

func (g *aheadGroup) append(b []byte) []byte {
	return g.seconds.append(binary.AppendUvarint(b, uint64(g.position)))
}
