//go:build linux

package lab

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlog/ledgerlog/internal/base/stagetrace"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/load"
	"github.com/ledgerlog/ledgerlog/internal/testing/lab/link"
)

func TestTheSeekerHoldsAQueueAtItsCapacity(t *testing.T) {
	for _, capacity := range []float64{300_000, 1_200_000, 4_000_000} {
		var seeker peakSeeker
		rate, backlog, served := 500_000.0, 0.0, 0.0
		for second := range 60 {
			done := min(backlog+rate, capacity)
			backlog += rate - done
			s := seekSample{rate: rate, prompt: int64(done)}
			if backlog/capacity > load.SlowAnswer.Seconds() {
				s.prompt, s.slow = 0, int64(done)
			}
			if second >= 30 {
				served += done / 30
			}
			rate *= seeker.next(s, defaultMaxFactor)
		}
		if served < 0.9*capacity || backlog > capacity {
			t.Errorf("of a capacity of %.0f, it found %.0f, and left a backlog of %.0f", capacity, served, backlog)
		}
	}
}

func TestAPhasesCostsSpanARestart(t *testing.T) {
	m := &member{}
	killed, restarted := &instance{member: m}, &instance{member: m}
	totals := func(running, waiting time.Duration, refused int64) replicaTotals {
		return replicaTotals{schedulerTime{running, waiting}, status.Counters{RefusedBy: status.Refusals{Deadline: refused}}}
	}
	p := &Phase{Summary: load.Summary{Commits: 1000, P99Ms: 10, LatenessP99Ms: 1.5}}
	p.firstCosts = costSample{replicas: map[*instance]replicaTotals{killed: totals(5*time.Second, time.Second, 7)}}
	p.lastCosts = costSample{
		at:       time.Time{}.Add(2 * time.Second),
		replicas: map[*instance]replicaTotals{killed: totals(6*time.Second, time.Second, 9), restarted: totals(3*time.Second, time.Second, 1)},
		links:    link.Stats{Writes: 1000, LateWrites: 5},
	}
	p.summarizeCosts(1, 0)
	if want := (Cost{Cores: 2, NsPerOp: 2e6, RunQueueWait: 0.5}); p.Primary != want || p.ReplicasRefusedBy["deadline"] != 3 {
		t.Errorf("got %+v", p.Costs)
	}
	if !p.Generator.Saturated || p.Emulator.Saturated {
		t.Errorf("only the generator was saturated, but got %+v", p.Costs)
	}
}

func TestASlowWriteIsTracedToItsStageAndItsSuspect(t *testing.T) {
	const ms = int64(time.Millisecond)
	processes := []stagetrace.Process{{Slot: 0}, {Slot: 1}, {Slot: 2}, {Slot: stagetrace.Generator}}
	put := func(process int, e stagetrace.Event) {
		processes[process].Events = append(processes[process].Events, e)
	}
	// Slot 0 is the primary and the gateway. Slot 2 is a millisecond away, completes the quorum, and once has a slow disk.
	for entry := range uint64(101) {
		at, disk := int64(entry+1)*100*ms, ms
		if entry == 50 {
			disk = 21 * ms
			put(2, stagetrace.Event{Kind: stagetrace.Job, Lane: int32(work.Thin), Began: at, At: at + 10*ms})
		}
		for slot, times := range [][2]int64{{at, at + ms}, {at, at + ms}, {at + ms, at + ms + disk}} {
			put(slot, stagetrace.Event{Kind: stagetrace.Appended, Entry: entry, At: times[0]})
			put(slot, stagetrace.Event{Kind: stagetrace.Durable, Entry: entry, At: times[1]})
		}
		done := at + 2*ms + disk
		put(0, stagetrace.Event{Kind: stagetrace.Committed, Entry: entry, At: done})
		put(0, stagetrace.Event{Kind: stagetrace.Applied, Entry: entry, At: done})
		put(0, stagetrace.Event{Kind: stagetrace.Request, Entry: entry, Position: 10 * entry, Count: 10, Began: at, At: done})
		put(3, stagetrace.Event{Kind: stagetrace.Batch, Position: 10 * entry, Began: at})
		put(3, stagetrace.Event{Kind: stagetrace.Call, Position: 10*entry + 4, Began: at - 2*ms, Sent: at, At: done})
	}
	s := joinTraces(mustRead(t, "steady"), processes).explain(time.Unix(0, 0), time.Unix(100, 0))
	want := map[string][2]float64{"generator": {2, 2}, "disk": {1, 21}}
	for _, name := range stageNames {
		if got := s.MeanMs[name]; math.Abs(got[0]-want[name][0])+math.Abs(got[1]-want[name][1]) > 1e-9 {
			t.Errorf("the stage %s took %v", name, got)
		}
	}
	if s.Writes != 100 || s.Met["thin"] != [2]float64{0, 1} {
		t.Errorf("got %+v", s)
	}
}

func TestThePageCacheIsTrimmedToItsLimit(t *testing.T) {
	dir := t.TempDir()
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil || disk.Type == unix.TMPFS_MAGIC {
		t.Skip("the temporary directory is not on a disk")
	}
	const fileBytes = 1 << 20
	for _, name := range []string{"a", "b", "c", "d"} {
		file, err := os.Create(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		_, err = file.Write(make([]byte, fileBytes))
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := trimPageCache(dir, fileBytes); errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) {
		t.Skip(err)
	}
	if left, err := cachedExtents(dir); err != nil || len(left) > 1 {
		t.Errorf("left %v in the cache: %v", left, err)
	}
}
