package checker

import (
	"math"
	"sort"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// A table is a sparse array of 64-bit words, which are zero until written. It is safe for concurrent
// use. Only the pages that have been written take memory.
type table struct {
	pages []atomic.Pointer[[pageWords]atomic.Uint64]
}

const pageWords = 1 << 18

func newTable() table {
	return table{make([]atomic.Pointer[[pageWords]atomic.Uint64], recording.MaxPosition/pageWords)}
}

func (t table) load(i uint64) uint64 {
	if i < recording.MaxPosition {
		if page := t.pages[i/pageWords].Load(); page != nil {
			return page[i%pageWords].Load()
		}
	}
	return 0
}

func (t table) at(i uint64) *atomic.Uint64 {
	page := &t.pages[i/pageWords]
	if page.Load() == nil {
		page.CompareAndSwap(nil, new([pageWords]atomic.Uint64))
	}
	return &page.Load()[i%pageWords]
}

// A cell is all that the checker keeps about one position: the operation's
// number, its body, its outcome, a fingerprint of its timestamp, and flags.
type cell uint64

const (
	bodyShift    = recording.OperationBits
	outcomeShift = bodyShift + 2
	timeShift    = outcomeShift + 5
	timeBits     = 15

	facts cell = 1<<(timeShift+timeBits) - 1
)

const (
	known     cell = 1 << (timeShift + timeBits + iota)
	firstTime      // a receipt for this position said that it was not a duplicate
)

// An origin is the best explanation that any call offers for a position. Each origin includes the
// conditions of the previous origins. It is stored in a cell's top two bits.
type origin uint64

const (
	unsent     origin = iota
	sent              // a call that was not refused carried the operation
	sentInTime        // that call was sent before any witness had seen this position or a later one
	accounted         // that call may be the call that filled the position

	originShift = 62
)

func cellOf(r recording.Record) cell {
	const multiplier = 0xbf58476d1ce4e5b9 // any odd number with well-mixed bits
	fingerprint := uint64(r.Time) * multiplier >> (64 - timeBits)
	return known | cell(r.Operation|uint64(r.Body)<<bodyShift|uint64(min(r.Outcome, 31))<<outcomeShift|fingerprint<<timeShift)
}

func (c cell) operation() uint64          { return uint64(c) & (1<<recording.OperationBits - 1) }
func (c cell) body() recording.Body       { return recording.Body(c >> bodyShift & 3) }
func (c cell) origin() origin             { return origin(c >> originShift) }
func (c cell) outcome() recording.Outcome { return recording.Outcome(c >> outcomeShift & 31) }

// hasBody reports whether the cell is filled, by an operation with the given body.
func (c cell) hasBody(body recording.Body) bool { return c != 0 && c.body() == body }

// A frontier gives, for any time, the highest position that some witness on one machine had seen by
// then. It lets the checker verify real-time order without comparing all pairs of calls.
//
// Time is divided into a fixed number of slices. An observation counts from the end of its slice, so
// rounding never causes a false violation. In a run of one minute a slice is 16 µs, far less than the
// round trip and the fsync that a commit takes.
type frontier struct {
	origin  int64
	shift   int
	highest []atomic.Uint64
}

func newFrontier(earliest, latest int64, slices int) *frontier {
	f := &frontier{origin: earliest}
	span := uint64(max(latest-earliest, 0))
	for span>>f.shift >= uint64(slices) {
		f.shift++
	}
	f.highest = make([]atomic.Uint64, span>>f.shift+2)
	return f
}

func (f *frontier) slice(time int64) int64 {
	return min(max(time-f.origin, 0)>>f.shift, int64(len(f.highest)-1))
}

func (f *frontier) see(time int64, position uint64) {
	if next := f.slice(time) + 1; next < int64(len(f.highest)) {
		raise(&f.highest[next], position)
	}
}

// seal turns the slices into running maxima. Call it after the last see and before the first before.
func (f *frontier) seal() {
	for i := 1; i < len(f.highest); i++ {
		raise(&f.highest[i], f.highest[i-1].Load())
	}
}

func (f *frontier) before(time int64) uint64 { return f.highest[f.slice(time)].Load() }

// reaches returns the first time at which the frontier is at or beyond position.
func (f *frontier) reaches(position uint64) int64 {
	slice := sort.Search(len(f.highest), func(i int) bool { return f.highest[i].Load() >= position })
	return f.origin + int64(slice)<<f.shift
}

func raise(word *atomic.Uint64, to uint64) {
	for old := word.Load(); old < to && !word.CompareAndSwap(old, to); {
		old = word.Load()
	}
}

const forever = math.MaxInt64
