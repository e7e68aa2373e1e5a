package rebuild

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
)

// A repairList holds the replica's own blobs that are corrupt or missing. Each is repaired by an
// ordinary download. The list tells the recorder when a blob is added, and when it is repaired.
// A blob that was released for an abandoned copy is fetched too, but is neither reported nor counted.
type repairList struct {
	recorder *repair.Recorder
	refs     []blob.Ref
	marks    blob.Marks // as of when refs was set
	repaired int64      // the number of blobs repaired since the process started
}

func (l *repairList) empty() bool { return len(l.refs) == 0 }

func (l *repairList) contains(ref blob.Ref) bool { return slices.Contains(l.refs, ref) }

// replace sets the list to the store's damaged blobs, and reports whether that changed the list.
func (l *repairList) replace(damaged []blob.Ref, marks blob.Marks) (changed bool) {
	if slices.Equal(damaged, l.refs) {
		return false
	}
	known := make(map[blob.Ref]bool, len(l.refs))
	for _, ref := range l.refs {
		known[ref] = true
	}
	for _, ref := range damaged {
		if !known[ref] && !marks.Released(ref) {
			l.recorder.Awaiting(ref.Path())
		}
	}
	l.refs, l.marks = damaged, marks
	return true
}

// markRepaired removes a blob that is in the list, and is now whole.
func (l *repairList) markRepaired(ref blob.Ref) {
	i := slices.Index(l.refs, ref)
	l.refs = slices.Delete(l.refs, i, i+1)
	if l.marks.Released(ref) {
		return
	}
	l.repaired++
	l.recorder.Record(ref.Path(), "fetched its bad chunks from peers")
}
