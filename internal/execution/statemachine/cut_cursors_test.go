package statemachine

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

func TestAbandonedCursorsOfCutsAreBoundedAndChecked(t *testing.T) {
	for size, kept := range map[int64]int{1: maxCutCursors, maxCutCursorBytes / 2: 2, maxCutCursorBytes + 1: 0} {
		var cursors cutCursors
		const rows = 100
		for row := range rows {
			cursors.put(newCutCursor(blob.Ref{Size: size}, row, []byte{1}))
		}
		for row := range rows {
			cursor, found := cursors.take(blob.Ref{Size: size}, row)
			if found != (row >= rows-kept) || !cursor.intact() {
				t.Fatalf("with parts of %d bytes, row %d gives %+v and %v", size, row, cursor, found)
			}
		}
	}
	moved, changed := newCutCursor(blob.Ref{}, 4, []byte{1}), newCutCursor(blob.Ref{}, 4, []byte{1})
	moved.row, changed.rest[0] = 5, 3
	if moved.intact() || changed.intact() {
		t.Error("a flipped bit in a cursor goes unnoticed")
	}
}
