package idindex

import "sync/atomic"

// creditPerID is enough to write each id nine times; 15 billion ids need seven.
// Merges that are not urgent take only a share of it, but at least leastUrgency.
const (
	creditPerID  = 128
	leastUrgency = 0.2
)

// A pacer spreads writing out without a clock: each id that arrives earns the right
// to write some bytes. So a large run trickles to disk beside the log, however fast
// the log is going, instead of taking the whole disk and delaying its syncs.
//
// Nothing is earned while there is nothing to write, or it would be spent in a
// burst. When no ids arrive the writing stops, which harms nobody.
type pacer struct {
	active atomic.Bool  // there is something to write
	credit atomic.Int64 // bytes
}

func (p *pacer) earn(ids int) {
	if p.active.Load() {
		p.credit.Add(int64(ids) * creditPerID)
	}
}

// wasted earns as much as a filter's false alarm has cost. Short of memory, each run
// brings many, and so few ids get through that they could never pay for a merge.
func (p *pacer) wasted(bytes int) { p.earn(bytes / creditPerID) }

func (p *pacer) due() bool { return p.active.Load() && p.credit.Load() > 0 }

// allows reports whether a write may go ahead. If not, it will be due once it may.
func (p *pacer) allows() bool {
	p.active.Store(true)
	return p.due()
}

// spend accounts for a write. One that could not wait leaves no debt.
func (p *pacer) spend(bytes int) {
	if p.due() {
		p.credit.Add(-int64(bytes))
	}
}

// rest says that there is nothing left to write.
func (p *pacer) rest() {
	p.active.Store(false)
	p.credit.Store(0)
}
