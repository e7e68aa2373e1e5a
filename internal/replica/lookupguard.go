package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

const (
	// The heavy tenants' share of the disk changes once in guardPeriod. It falls, or else rises by shareStep jobs.
	guardPeriod = 80 * time.Millisecond
	shareStep   = 1.0 / 64
	// minHeavyShare is the least share, in jobs: the same eighth of the time that look-ups have under overload.
	minHeavyShare = 1.0 / 8
	heavyMemory   = 2 * time.Second
	// A storm may raise the latency of commits by a quarter, and by latencyAllowance.
	latencyAllowance = time.Millisecond
)

// A lookupGuard is AIMD congestion control for storms of look-ups, with commit latency as its signal. Flow queueing
// shares the look-ups' lane fairly, but the log needs the same disk and processors, and is in no such queue.
//
// Its window is a share, counted in jobs that have [vfs.ReadAheadDepth] reads in flight. A share above heavyJobs makes the jobs deeper.
// The zero value allows every job.
type lookupGuard struct {
	extraShare float64 // how far the share may exceed heavyJobs

	// baseline is the moving average of the periods' latencies without a storm. If something else slows
	// commits, the share falls to its least, which is no storm. The baseline then rises, and the share with it.
	baseline time.Duration
	wasSlow  bool // the last period was over the limit

	cut      float64       // how far the share is below its most
	resumeAt time.Duration // with a share below one job, when the pause after the last job ends

	periodBegan time.Duration
	busy        time.Duration   // the time that heavy jobs have taken in this period
	latencies   []time.Duration // the worst of each tick in this period that had a commit

	heavyAt map[flow.Tenant]time.Duration // when each tenant's last heavy job ended, within heavyMemory
}

// A commitSource is the part of [gateway.Gateway] that a lookupGuard watches.
type commitSource interface {
	WorstLatency() time.Duration
	AnyWriter(now time.Duration, matches func(flow.Tenant) bool) bool
}

// newDiskGuard returns the guard of the disk's lane.
func newDiskGuard() lookupGuard { return lookupGuard{extraShare: deepShare - heavyJobs} }

func (g *lookupGuard) share() float64 { return heavyJobs + g.extraShare - g.cut }

// depthFactor returns the share that one running job takes.
func (g *lookupGuard) depthFactor() float64 { return max(g.share()/heavyJobs, 1) }

// depth returns how many reads a job may have the disk work on.
func (g *lookupGuard) depth() int { return int(vfs.ReadAheadDepth * g.depthFactor()) }

// jobs returns how many heavy jobs may be running now.
func (g *lookupGuard) jobs(now time.Duration) int {
	if now < g.resumeAt {
		return 0
	}
	return min(max(int(g.share()), 1), heavyJobs)
}

// done notes the end of a heavy job.
func (g *lookupGuard) done(t flow.Tenant, now, took time.Duration) {
	if g.heavyAt == nil {
		g.heavyAt = map[flow.Tenant]time.Duration{}
	}
	g.heavyAt[t] = now
	g.busy += took
	if share := g.share(); share < 1 {
		g.resumeAt = now + min(time.Duration(float64(took)*(1/share-1)), maxLookupWait)
	}
}

// tick must come before the gateway's tick. If only the heavy tenants write,
// they delay only themselves, and would rather not have their look-ups refused.
func (g *lookupGuard) tick(now time.Duration, commits commitSource) {
	if latency := commits.WorstLatency(); latency > 0 {
		g.latencies = append(g.latencies, latency)
	}
	elapsed := now - g.periodBegan
	if elapsed < guardPeriod {
		return
	}
	used := float64(g.busy) / float64(elapsed)
	excess := g.excess(used > 2*minHeavyShare)
	slow := excess > 2 || excess > 1 && g.wasSlow // one slow period may be a checkpoint
	g.periodBegan, g.busy, g.latencies, g.wasSlow = now, 0, g.latencies[:0], excess > 1
	maps.DeleteFunc(g.heavyAt, func(_ flow.Tenant, at time.Duration) bool { return now-at > heavyMemory })
	switch {
	case len(g.heavyAt) == 0 || !commits.AnyWriter(now, func(t flow.Tenant) bool { return g.heavyAt[t] == 0 }):
		g.cut = 0
	case slow:
		g.cut = heavyJobs + g.extraShare - max(min(g.share(), used*g.depthFactor())/(1+excess), minHeavyShare)
	default:
		g.cut = max(g.cut-shareStep, 0)
	}
}

// excess returns a stormy period's median latency as a multiple of its limit. From any other period it learns the baseline, and returns zero.
func (g *lookupGuard) excess(stormy bool) float64 {
	if len(g.latencies) == 0 {
		return 0
	}
	slices.Sort(g.latencies)
	median := g.latencies[len(g.latencies)/2]
	switch {
	case g.baseline == 0:
		g.baseline = median
	case stormy:
		return float64(median) / float64(g.baseline*5/4+latencyAllowance)
	default:
		g.baseline += (median - g.baseline) / 16
	}
	return 0
}
