package headroom

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

var someNeeds = []Needs{
	{MarginBytes: 8},
	{MarginBytes: 8, LogFileBytes: 32, LogBytes: 256, Footprint: statemachine.Footprint{UnwrittenBytes: 20, CheckpointBytes: 100, SegmentBytes: 64}},
	{MarginBytes: 64, Footprint: statemachine.Footprint{CompactionBytes: 1000}},
}

// settle returns a disk with so many usable bytes, once its ballast has been adjusted.
func settle(n Needs, usable, ballast int64) vfs.Space {
	space := vfs.Space{FreeBytes: usable - min(ballast, usable), BallastBytes: min(ballast, usable)}
	space.BallastBytes = n.Ballast(space, false)
	space.FreeBytes = usable - space.BallastBytes
	return space
}

func stateOf(g *Gauge, n Needs, space vfs.Space) status.DiskState {
	g.Measure(0, space, n)
	g.UpdateFull(0)
	return g.Disk().State
}

func TestBallastIsWholeWhenWritesStopAndEnoughByItself(t *testing.T) {
	for _, n := range someNeeds {
		space := settle(n, 1<<20, 0)
		for usable := int64(1 << 12); stateOf(new(Gauge), n, space) == status.DiskOK; usable-- {
			space = settle(n, usable, space.BallastBytes)
		}
		if space.BallastBytes < n.ballastBytes() {
			t.Errorf("%+v: the disk became low with %+v", n, space)
		}
		filled := settle(n, space.BallastBytes, space.BallastBytes)
		if got := stateOf(&Gauge{full: true}, n, filled); got != status.DiskLow || filled.FreeBytes < n.floorBytes() {
			t.Errorf("%+v: with only its ballast, the disk is %s with %+v", n, got, filled)
		}
	}
}

func TestBallastIsStableAndLeavesTheFloorFree(t *testing.T) {
	for _, n := range someNeeds {
		for usable := range int64(1500) {
			for _, ballast := range []int64{0, n.ballastBytes() / 2, n.ballastBytes(), 2 * n.ballastBytes()} {
				space := settle(n, usable, ballast)
				if n.Ballast(space, false) != space.BallastBytes || space.FreeBytes < min(usable, n.floorBytes()) {
					t.Fatalf("%+v: from %d of ballast to %+v", n, ballast, space)
				}
			}
		}
	}
}

func TestAProgramThatFillsTheDiskDoesNotGetTheCoreOfTheBallast(t *testing.T) {
	for _, n := range someNeeds {
		for _, bite := range []int64{1, 7, 100, 5000} {
			space := settle(n, 4000, 0)
			for space.FreeBytes >= bite { // until one of its writes fails
				space.FreeBytes -= bite
				usable := space.UsableBytes()
				space.BallastBytes = n.Ballast(space, true)
				space.FreeBytes = usable - space.BallastBytes
			}
			left := settle(n, space.BallastBytes, space.BallastBytes)
			if got := stateOf(&Gauge{full: true}, n, left); got != status.DiskLow {
				t.Errorf("%+v: after bites of %d the disk is %s, with %+v", n, bite, got, left)
			}
		}
	}
}

func TestGaugeLeavesAStateAboveWhereItEntered(t *testing.T) {
	n, g := someNeeds[1], new(Gauge)
	for _, step := range []struct {
		free int64
		want status.DiskState
	}{
		{n.headroomBytes(), status.DiskOK},
		{n.headroomBytes() - 1, status.DiskLow},
		{n.floorBytes(), status.DiskLow},
		{n.floorBytes() - 1, status.DiskFull},
		{n.floorBytes() + 3, status.DiskFull},
		{n.floorBytes() + 4, status.DiskLow},
		{n.headroomBytes() + 3, status.DiskLow},
		{n.headroomBytes() + 4, status.DiskOK},
	} {
		if got := stateOf(g, n, vfs.Space{FreeBytes: step.free}); got != step.want {
			t.Errorf("with %d free it is %s, not %s", step.free, got, step.want)
		}
	}
}

func TestEntriesAndCompactionsAreNotGrantedTheSameSpace(t *testing.T) {
	n := Needs{MarginBytes: 8 << 20, LogBytes: 1 << 20, Footprint: statemachine.Footprint{SegmentBytes: 64 << 20, CompactionBytes: 1 << 30}}
	for usable := int64(0); usable < 1<<30; usable += 1 << 20 {
		for _, pending := range []int64{0, 200 << 20} {
			var g Gauge
			space := settle(n, usable, 0)
			g.Measure(0, space, n)
			granted := max(EntryCost(g.EntryLimit(pending)), 0) + max(n.CompactionLimit(space, pending), 0)
			if granted > max(usable-pending-n.floorBytes(), 0) {
				t.Fatalf("%d bytes are granted of %+v, beside %d pending", granted, space, pending)
			}
		}
	}
}

func TestJudge(t *testing.T) {
	kinds := map[rune]Voter{
		'o': {Disk: status.Disk{State: status.DiskOK, FreeBytes: 100, HeadroomBytes: 50}, PendingBytes: 57},
		'p': {Disk: status.Disk{State: status.DiskOK, FreeBytes: 100, HeadroomBytes: 50}, PendingBytes: 58},
		'l': {Disk: status.Disk{State: status.DiskLow}},
		'f': {Disk: status.Disk{State: status.DiskFull}},
	}
	for disks, want := range map[string]Decision{
		"ooooo": Admit, "ooolf": Admit, "ooopp": Admit, "oo": Admit, "": Admit,
		"ooppp": Wait, "oopll": Wait,
		"oolll": Refuse, "oolf": Refuse, "ool": Refuse, "fffff": Refuse,
	} {
		var voters []Voter
		for _, kind := range disks {
			voters = append(voters, kinds[kind])
		}
		if got := Judge(voters, 3, 8, 0); got != want {
			t.Errorf("%q: verdict %d, not %d", disks, got, want)
		}
	}
}

func TestTrendSeesGrowthThroughASawtooth(t *testing.T) {
	const room, toothBytesPerSecond = 1 << 40, 7 << 20
	for _, tooth := range []int64{1, 40, 600} { // seconds
		for _, growth := range []int64{0, 1 << 20, 7 << 20} {
			var trend Trend
			for second := range int64(3 * 3600) {
				trend.Add(time.Duration(second)*time.Second, second*growth+second%tooth*toothBytesPerSecond)
			}
			got, want := trend.TimeToUse(room).Seconds(), 0.0
			if growth > 0 {
				want = float64(room / growth)
			}
			if got < 0.9*want || got > 1.1*want {
				t.Errorf("teeth of %d s and %d bytes a second: %.0f s, not %.0f", tooth, growth, got, want)
			}
		}
	}
}
