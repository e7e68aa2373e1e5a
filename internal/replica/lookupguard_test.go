package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A sharedDisk is a model in which each running job of look-ups, at the least depth, adds to the latency of commits.
type sharedDisk struct {
	base, perJob time.Duration
	running      int
	writer       flow.Tenant
}

func (d *sharedDisk) WorstLatency() time.Duration { return d.base + time.Duration(d.running)*d.perJob }

func (d *sharedDisk) AnyWriter(_ time.Duration, matches func(flow.Tenant) bool) bool {
	return matches(d.writer)
}

const stormTenant flow.Tenant = 7

// storm runs jobs of one tick, as many as the guard allows, from second 2 on. It returns the median
// latency and the mean number of jobs from second 10 to 40. In second 5 the disk's base latency rises by slower.
func (d *sharedDisk) storm(slower time.Duration) (median time.Duration, jobs float64) {
	guard := newDiskGuard()
	var latencies []time.Duration
	for now := time.Duration(0); now < 40*time.Second; now += TickInterval {
		if now == 5*time.Second {
			d.base += slower
		}
		for range min(d.running, heavyJobs) {
			guard.done(stormTenant, now, TickInterval)
		}
		guard.tick(now, d)
		if now >= 2*time.Second {
			d.running = guard.jobs(now) * guard.depth() / vfs.ReadAheadDepth
		}
		if now >= 10*time.Second {
			latencies, jobs = append(latencies, d.WorstLatency()), jobs+float64(d.running)
		}
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2], jobs / float64(len(latencies))
}

func TestAStormOfLookUpsYieldsOnlyToOthersWhomItDelays(t *testing.T) {
	for name, test := range map[string]struct {
		disk       sharedDisk
		slower     time.Duration
		maxLatency time.Duration
		minJobs    float64
	}{
		"it delays another tenant":     {sharedDisk{base: 5 * ms, perJob: 15 * ms, writer: 1}, 0, 10 * ms, minHeavyShare},
		"it delays only itself":        {sharedDisk{base: 5 * ms, perJob: 15 * ms, writer: stormTenant}, 0, 5*ms + deepShare*15*ms, deepShare},
		"it delays nobody":             {sharedDisk{base: 5 * ms, writer: 1}, 0, 5 * ms, deepShare},
		"something else slows commits": {sharedDisk{base: 5 * ms, writer: 1}, 10 * ms, 15 * ms, heavyJobs * 0.7},
	} {
		if latency, jobs := test.disk.storm(test.slower); latency > test.maxLatency || jobs < test.minJobs {
			t.Errorf("%s: commits take %v beside %.2f jobs", name, latency, jobs)
		}
	}
}
