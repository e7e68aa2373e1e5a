package idindex

import "sync/atomic"

const (
	// creditPerID is the bytes of writing that each new id earns. When memory is short, compaction
	// uses all the credit, so this constant is the write amplification. In the scale model with 34
	// billion ids, it lets a partition be rewritten each time that a twelfth of its ids are new.
	creditPerID = 232
	// relaxedCostFactor multiplies the cost of a write that saves no disk reads, and so spreads the
	// write over more time.
	relaxedCostFactor = 2
)

// A pacer is a token bucket that limits the rate of background writes. New ids fill the bucket, so
// it needs no clock. A large run is therefore written gradually, in proportion to the log's own
// traffic, and does not take the whole disk and delay the log's syncs.
//
// No credit is earned while there is nothing to write, because saved credit would be spent in a
// burst. When no ids arrive, paced writing stops, which does no harm.
type pacer struct {
	active atomic.Bool  // there is something to write
	credit atomic.Int64 // bytes that may be written; negative after a large step
}

func (p *pacer) earn(ids int) {
	if p.active.Load() {
		p.credit.Add(int64(ids) * creditPerID)
	}
}

// due reports whether there is something to write, and credit for it.
func (p *pacer) due() bool { return p.active.Load() && p.credit.Load() > 0 }

// allows notes that there is something to write, and reports whether the write may go ahead now. If
// not, due becomes true once it may.
func (p *pacer) allows() bool {
	p.active.Store(true)
	return p.due()
}

// spend charges for a write. An urgent write that went ahead without credit leaves no debt.
func (p *pacer) spend(bytes int) {
	if p.due() {
		p.credit.Add(-int64(bytes))
	}
}

// idle notes that there is nothing left to write, and discards the credit.
func (p *pacer) idle() {
	p.active.Store(false)
	p.credit.Store(0)
}
