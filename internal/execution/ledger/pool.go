package ledger

// A slot is the index of a row in a [pool], counted from 1. Zero means no row.
type slot uint32

// poolPageRows is large enough that the list of pages for millions of rows stays in the processor's cache.
const poolPageRows = 1024

// A pool is a slab allocator for rows that have no pointers. A row never moves, so a copy of
// the pool can read its rows from another goroutine while more are allocated.
type pool[Row any] struct {
	pages []*[poolPageRows]Row
	last  slot   // the highest slot that has ever been allocated
	free  []slot // a stack, so that the next row is likely to be in the processor's cache
	arena arena[[poolPageRows]Row]
}

func (p *pool[Row]) has(s slot) bool { return s-1 < p.last }

func (p *pool[Row]) at(s slot) *Row { return &present(p.pages[(s-1)/poolPageRows])[(s-1)%poolPageRows] }

// allocate returns a row that is zero, or that was freed and still has its old contents.
func (p *pool[Row]) allocate() (s slot) {
	if n := len(p.free); n > 0 {
		s, p.free = p.free[n-1], p.free[:n-1]
		return s
	}
	if p.last%poolPageRows == 0 {
		p.pages = append(p.pages, p.arena.next())
	}
	p.last++
	return p.last
}

func (p *pool[Row]) empty() bool { return len(p.free) == int(p.last) }
