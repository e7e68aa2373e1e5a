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
// Its reads race with execution, but stay within the pages that the hint knows.
//
//go:norace
//go:noinline
func (h *HoldHint) WasJustOpen(id ScopedID) bool {
	s := *h.index.bucket(id.name())
	for step := 0; step < maxHintSteps && h.index.cells.has(s); step++ {
		c := h.index.cells.at(s)
		if found := c.id; found == id {
			return true
		}
		s = c.chained
	}
	return false
}
