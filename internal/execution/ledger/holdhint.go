package ledger

// A HoldHint searches the open holds without a lock, while execution changes them. A wrong answer must cost its caller only time.
type HoldHint struct{ index holdIndex }

// maxHintSteps is longer than any chain, unless execution has moved the cells meanwhile.
const maxHintSteps = 16

// HoldHint returns a hint that any goroutine may use. It misses more holds as the table grows, so it should be replaced after each change.
func (a *Accounts) HoldHint() *HoldHint {
	t := &a.holds
	if a.holdHint == nil || a.holdHint.index.cells.last != t.cells.last || a.holdHint.index.buckets.last != t.buckets.last {
		a.holdHint = &HoldHint{t.holdIndex}
	}
	return a.holdHint
}

// WasJustOpen reports true only for a hold that is open, or that has ended a moment ago. It may miss an open hold.
func (h *HoldHint) WasJustOpen(id ScopedID) bool {
	var first holdCell
	return h.copyCell(id, &first)
}

// legs returns how many legs a hold was made with, if it was just open. A row has that number within its first cell.
func (h *HoldHint) legs(id ScopedID) (count int, open bool) {
	var first holdCell
	if !h.copyCell(id, &first) {
		return 0, false
	}
	rest := first.data[min(first.idAt(), len(first.data)):]
	if first.data[0] == 0 {
		_, rest = cutChange(first.data[:])
		_, rest = cutHoldState(rest)
	}
	legs, _, ok := uvarint(rest)
	return int(min(legs, MaxLegs)), ok
}

// copyCell copies a hold's first cell. Its reads race with execution, but stay within the pages that the hint knows.
//
//go:norace
//go:noinline
func (h *HoldHint) copyCell(id ScopedID, first *holdCell) (found bool) {
	s := *h.index.bucket(id.name())
	for step := 0; step < maxHintSteps && h.index.cells.has(s); step++ {
		c := h.index.cells.at(s)
		if found := c.id; found == id {
			*first = *c
			return true
		}
		s = c.chained
	}
	return false
}
