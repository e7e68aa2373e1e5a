package statemachine

import (
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// A cutCursor is where a page of a cut has ended within a part, with the rest of that part.
type cutCursor struct {
	part  blob.Ref
	row   int    // counted from the start of the part
	rest  []byte // the encoding from that row on
	check ledger.Checksum
}

func newCutCursor(part blob.Ref, row int, rest []byte) cutCursor {
	return cutCursor{part, row, rest, ledger.Checksum(row).Extend(rest)}
}

func (c *cutCursor) intact() bool { return c.check == newCutCursor(c.part, c.row, c.rest).check }

// The bounds of [cutCursors]. A part of accounts takes one or two megabytes.
const (
	maxCutCursors     = 16
	maxCutCursorBytes = 64 << 20
)

// cutCursors is a read-ahead cache for the readers of cuts. A part has the rows of many pages, can be
// verified only as a whole, and can be decoded only from its start. So a page leaves a cursor for the next page.
type cutCursors struct {
	mu    sync.Mutex
	list  []cutCursor // oldest first
	bytes int64       // of their parts
}

// take removes and returns a cursor at a row of a part.
func (c *cutCursors) take(part blob.Ref, row int) (_ cutCursor, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.list, func(cursor cutCursor) bool { return cursor.part == part && cursor.row == row })
	if i < 0 {
		return cutCursor{}, false
	}
	return c.remove(i), true
}

// put keeps a cursor, unless it is at the end of its part.
func (c *cutCursors) put(cursor cutCursor) {
	if len(cursor.rest) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.list, c.bytes = append(c.list, cursor), c.bytes+cursor.part.Size
	for len(c.list) > maxCutCursors || c.bytes > maxCutCursorBytes {
		c.remove(0)
	}
}

func (c *cutCursors) remove(i int) cutCursor {
	cursor := c.list[i]
	c.list, c.bytes = slices.Delete(c.list, i, i+1), c.bytes-cursor.part.Size
	return cursor
}
