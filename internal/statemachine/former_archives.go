package statemachine

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// formerArchives says how far the log had verified its latest archives when their progress was reset, newest first.
// Once history has expired, nothing else tells the branch that wrote an archive from a branch that disputes it.
type formerArchives [16]formerArchive

type formerArchive struct {
	mark    uint64 // see [ArchiveProgress.Mark]
	through ledger.Position
}

// VerifiedIn returns the last position that this branch of the log has verified in the archive that has a mark.
func (a Archive) VerifiedIn(mark uint64) (through ledger.Position) {
	for _, each := range append(a.former[:], formerArchive{a.Progress.Mark, a.Progress.Through}) {
		if each.mark == mark {
			through = max(through, each.through)
		}
	}
	return through
}

// RememberProgress lets [Archive.VerifiedIn] outlast a change that resets the progress. It needs [Rules.KeepsFormerArchives].
func (a *Archive) RememberProgress() {
	if mark := a.Progress.Mark; mark != 0 {
		others := slices.DeleteFunc(slices.Clone(a.former[:]), func(each formerArchive) bool { return each.mark == mark })
		copy(a.former[:], slices.Insert(others, 0, formerArchive{mark, a.VerifiedIn(mark)}))
	}
}

func (f formerArchives) append(b []byte) []byte {
	for _, each := range f {
		b = wire.AppendUvarints(b, each.mark, uint64(each.through))
	}
	return b
}

func readFormerArchives(r *wire.Reader) (f formerArchives) {
	for i := range f {
		f[i] = formerArchive{r.Uvarint(), ledger.Position(r.Uvarint())}
	}
	return f
}
