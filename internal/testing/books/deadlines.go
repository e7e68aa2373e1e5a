package books

import "cmp"

// A hold is an open hold.
type hold struct {
	Record
	place      int    // in the deadlines
	adjustedIn Terms  // of its first adjustment
	changedAt  uint64 // the position of the latest Adjust, or else of the hold
}

func (h *hold) deadline() int64 { return h.remaining().Expires }

// deadlines are a heap of holds, in the order in which those expire.
type deadlines []*hold

func byDeadline(a, b *hold) int {
	return cmp.Or(cmp.Compare(a.deadline(), b.deadline()), cmp.Compare(a.changedAt, b.changedAt))
}

func (d deadlines) Len() int           { return len(d) }
func (d deadlines) Less(i, j int) bool { return byDeadline(d[i], d[j]) < 0 }

func (d deadlines) Swap(i, j int) {
	d[i], d[j] = d[j], d[i]
	d[i].place, d[j].place = i, j
}

func (d *deadlines) Push(h any) {
	h.(*hold).place = len(*d)
	*d = append(*d, h.(*hold))
}

func (d *deadlines) Pop() any {
	last := (*d)[len(*d)-1]
	*d = (*d)[:len(*d)-1]
	return last
}
