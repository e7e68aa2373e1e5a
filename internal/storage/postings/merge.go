package postings

import "math"

const (
	// mergeReadPages is how much a merge reads of one list at a time, and so how long a log sync can wait behind that read.
	mergeReadPages = 32
	inputBits      = 8
	exhausted      = math.MaxUint64
)

// A Merge joins the lists of consecutive ranges, a few pages at a time. It uses a tournament tree.
type Merge struct {
	w      writer
	inputs []mergeInput
	// The second half of tree has each input's next key, above that input's index. Each other element is the lesser of its two children.
	tree    []uint64
	started int // inputs that have been read from
}

type mergeInput struct {
	decodedPage
	row      int // the index of the next row to write
	list     *List
	pages    []byte // verified, and not decoded yet
	nextPage int
}

// An InputError is the failure of a merge to read one of its lists.
type InputError struct {
	List *List
	Err  error
}

func (e *InputError) Error() string { return "posting list " + e.List.String() + ": " + e.Err.Error() }
func (e *InputError) Unwrap() error { return e.Err }

// NewMerge begins a merge, and reads nothing yet.
func NewMerge(lists []*List) *Merge {
	last := lists[len(lists)-1]
	m := &Merge{inputs: make([]mergeInput, len(lists)), tree: make([]uint64, 2*len(lists))}
	m.w.Descriptor = Descriptor{Range: Range{lists[0].First, last.Last}, Stamp: last.Stamp}
	for i, l := range lists {
		m.inputs[i].list = l
		m.w.Digest += l.Digest
	}
	return m
}

// Descriptor implements [Producer].
func (m *Merge) Descriptor() Descriptor { return m.w.Descriptor }

// Rewind implements [Producer].
func (m *Merge) Rewind() {
	lists := make([]*List, len(m.inputs))
	for i := range lists {
		lists[i] = m.inputs[i].list
	}
	*m = *NewMerge(lists)
}

// Next implements [Producer]. After an [*InputError], the call may be repeated.
func (m *Merge) Next(bytes int) (pages []byte, done bool, _ error) {
	for len(m.w.out) < bytes && !done {
		i := m.started
		if i == len(m.inputs) {
			done = m.tree[1] == exhausted
			if done {
				if err := m.w.finish(); err != nil {
					return nil, false, err
				}
				break
			}
			i = int(m.tree[1] % (1 << inputBits))
		}
		if err := m.advance(i); err != nil {
			return nil, false, &InputError{m.inputs[i].list, err}
		}
	}
	pages, m.w.out = m.w.out, m.w.out[:0]
	return pages, done, nil
}

// advance writes an input's current row, and decodes its next. A failed read changes nothing.
func (m *Merge) advance(i int) (err error) {
	in := &m.inputs[i]
	endsPage := in.row+1 >= len(in.rows)
	if endsPage && len(in.pages) == 0 && in.nextPage < in.list.RowPages {
		count := min(mergeReadPages, in.list.RowPages-in.nextPage)
		if in.pages, err = in.list.readPages(in.nextPage, count); err != nil {
			return err
		}
		in.nextPage += count
	}
	switch {
	case i >= m.started:
		m.started++
	case in.row < len(in.rows):
		r := &in.rows[in.row]
		m.w.add(r.key, r.sums, uint32(in.list.First-m.w.First), in.offsetsOf(r))
		in.row++
	}
	if endsPage && len(in.pages) > 0 {
		if !in.decode(in.pages) {
			return ErrDamaged
		}
		in.pages, in.row = in.pages[PageBytes:], 0
	}
	least := uint64(exhausted)
	if in.row < len(in.rows) {
		least = uint64(in.rows[in.row].key)<<inputBits | uint64(i)
	}
	for tree, at := m.tree, uint(len(m.inputs)+i); at > 0; at /= 2 {
		tree[at] = least
		least = min(least, tree[at^1])
	}
	return nil
}
