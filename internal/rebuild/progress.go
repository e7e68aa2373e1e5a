package rebuild

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

const (
	rateTime = 500 * time.Millisecond
	// outrunPeriods of rateTime in a row without gaining mean that the log is winning.
	outrunPeriods = 6
	// After episodeGap of rest, the totals start again from zero.
	episodeGap = 10 * time.Second
	// draftTime is how long the primary helps followers that were too slow.
	draftTime = time.Minute
)

// progress keeps the figures of the current copy, or of the last.
type progress struct {
	byDonor    [vsr.MaxSlots]int64
	rebuilding bool
	activeAt   time.Duration // when it last was
	repaired   int64

	rate        float64
	periodAt    time.Duration
	periodBytes int64
	losing      int // periods in a row in which less came than the log grew
	crawling    int // and in which donors that were kept busy sent well under the floor
}

// mark notes the present phase. Repairs are not part of any rebuild's totals.
func (p *progress) mark(now time.Duration, phase status.Phase) {
	p.rebuilding = phase != status.Idle && phase != status.Repair
	if !p.rebuilding {
		return
	}
	if now-p.activeAt > episodeGap {
		p.byDonor = [vsr.MaxSlots]int64{}
	}
	p.activeAt = now
}

func (p *progress) received(now time.Duration, from vsr.Slot, bytes int) {
	p.periodBytes += int64(bytes)
	if p.activeAt != 0 && now-p.activeAt < restTime {
		p.byDonor[from] += int64(bytes)
	}
}

func (a *Agent) copyingHard() bool {
	return a.peers.surveying && a.peers.rate() > 2*a.peers.floor(a.now, a.config)
}

func (a *Agent) phase() status.Phase {
	switch {
	case a.copy.settled:
		return status.Checkpoint
	case a.copy.active():
		return status.Segments
	case a.pull.active || !a.pull.stage.empty():
		return status.Log
	case len(a.repairs) > 0:
		return status.Repair
	}
	return status.Idle
}

func (a *Agent) tickProgress() {
	p := &a.progress
	elapsed := a.now - p.periodAt
	if elapsed < rateTime {
		return
	}
	p.rate = (p.rate + float64(p.periodBytes)/elapsed.Seconds()) / 2
	p.periodAt, p.periodBytes = a.now, 0
	wanting := slices.ContainsFunc(a.peers.all, func(p *peer) bool { return p.flow.busy() })
	p.losing++
	if !p.rebuilding || !wanting || p.rate >= a.peers.live(a.now) {
		p.losing = 0
	}
	least := a.peers.live(a.now) + float64(a.config.MinRate)/2
	waiting := slices.ContainsFunc(a.peers.all, func(p *peer) bool { return !p.flow.hasRoom() })
	p.crawling++
	if !p.rebuilding || !waiting || p.rate >= least {
		p.crawling = 0
	}
	capped := func(rate float64) bool { return a.config.MaxRate > 0 && float64(a.config.MaxRate) <= rate }
	if p.losing >= outrunPeriods && !capped(a.peers.live(a.now)) || p.crawling >= outrunPeriods && !capped(least) {
		a.host.Probe("rebuild: asked the primary, as the followers were too slow")
		a.peers.draftedUntil = a.now + draftTime
	}
}

// bytesLeft counts the blobs exactly, and the log by the usual size of an entry.
func (a *Agent) bytesLeft() int64 {
	c := &a.copy
	left := a.wishes.left()
	switch {
	case c.active() && c.aim == noCheckpoint:
		left += c.next.Bytes
	case !c.final():
		for _, ref := range c.plan.State {
			if !a.blobs.Has(ref) && !slices.Contains(c.plan.Shared, ref) {
				left += ref.Size
			}
		}
	}
	if a.pull.active || c.active() {
		have, last := max(a.pull.spans.first()-1, c.target().Base.Index), vsr.Index(0)
		for _, p := range a.peers.all {
			last = max(last, have, p.offer.Last)
		}
		left += int64(last-have) * int64(a.pull.spans.entryBytes)
	}
	return left
}

// Progress describes the current copy, or gives the totals of the last.
func (a *Agent) Progress() status.Rebuild {
	p := &a.progress
	r := status.Rebuild{
		Phase: a.phase(), BytesByDonor: slices.Clone(p.byDonor[:len(a.config.Sites)]),
		MaxRate: a.config.MaxRate, BytesServed: a.donor.served, Repaired: p.repaired,
	}
	for _, bytes := range r.BytesByDonor {
		r.BytesDone += bytes
	}
	if r.Phase == status.Idle {
		return r
	}
	r.BytesLeft, r.BytesPerSecond, r.FallingBehind = a.bytesLeft(), int64(p.rate), p.losing >= outrunPeriods
	// While it roams, a copy gains at its full rate if retention takes away as much
	// as the log adds. Assuming that it doesn't errs on the late side.
	if gain := p.rate - a.peers.live(a.now); gain > 1 && !r.FallingBehind {
		r.TimeLeft = time.Duration(min(float64(r.BytesLeft)/gain, 1e9) * float64(time.Second))
	}
	return r
}
