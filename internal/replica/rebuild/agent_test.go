package rebuild

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/rebuild/rate"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
)

// usual has a live log of about 50 kB/s, a checkpoint a second, and 1.7 MB retained.
var usual = shape{entryBytes: 400, segmentEntries: 100, retained: 40, stateParts: 12, linkRate: 500_000}

const usualBytes = 40*40_000 + 12*partBytes

func (n *node) awaitBytes(bytes int) {
	n.Helper()
	n.runUntil("progress", time.Minute, func() bool { return n.received() >= bytes })
}

func (n *node) receivedAtMost(bytes int) {
	n.Helper()
	if n.received() > bytes {
		n.Errorf("slot %d was sent %d bytes, want at most %d", n.slot, n.received(), bytes)
	}
}

func TestAWipedReplicaCopiesEachByteOnceAndSparesThePrimary(t *testing.T) {
	for slot := 1; slot < len(sites); slot++ {
		w := newWorld(t, 1, usual, 50)
		n := w.nodes[slot]
		n.wipe()
		n.rejoin(5 * time.Second)
		n.receivedAtMost(usualBytes * 12 / 10)
		if sent := w.nodes[0].servedTo[slot]; sent > 0 {
			t.Errorf("the primary sent %d bytes to slot %d", sent, slot)
		}
		w.runFor(time.Second)
		if p := n.agent.Progress(); p.Phase != status.Idle || p.BytesDone != int64(n.received()) {
			t.Errorf("after %d bytes, progress is %+v", n.received(), p)
		}
		for _, donor := range w.nodes {
			w.runUntil("end of the lease", 11*time.Second, func() bool { return donor.pinned == noCheckpoint })
		}
	}
}

func TestMostSegmentsAreIndexedWithoutBeingReadBack(t *testing.T) {
	w := newWorld(t, 1, usual, 50)
	n := w.nodes[3]
	n.wipe()
	n.rejoin(5 * time.Second)
	if fresh, all := w.probes["indexed from memory"], len(w.plans[n.checkpoint.Manifest].Segments); 2*fresh < all {
		t.Errorf("only %d of %d were", fresh, all)
	}
}

func TestAReplicaALittleBehindIsBackInTensOfMilliseconds(t *testing.T) {
	w := newWorld(t, 1, usual, 5)
	w.linkRate = 125e6
	n := w.nodes[4]
	n.down = true
	w.runFor(time.Second)
	n.down, n.behind = false, true
	n.rejoin(30 * time.Millisecond)
	if n.commit+3 < w.head() {
		t.Errorf("it stopped at %d of %d", n.commit, w.head())
	}
}

func TestAReplicaGainsOnTheLogThoughEveryMachineIsSaturated(t *testing.T) {
	w := newWorld(t, 1, shape{entryBytes: 400, segmentEntries: 5000, retained: 2, stateParts: 2, linkRate: 125e6}, 0)
	n := w.nodes[1]
	n.down = true
	w.runFor(20 * time.Second)
	n.down, n.behind, w.saturation = false, true, 100*time.Millisecond
	n.agent.SetMaxRate(100_000) // twice the log's rate
	n.rejoin(25 * time.Second)
}

// A primary that works in bursts makes runs of full entries, and of tiny ones.
func TestEntriesOfVeryDifferentSizesArePulledOnce(t *testing.T) {
	var received, needed int
	for seed := range uint64(5) {
		w := newWorld(t, seed, shape{entryBytes: 2000, burstBytes: 256 << 10, segmentEntries: 50_000, retained: 2, stateParts: 2, linkRate: 125e6}, 0)
		n := w.nodes[4]
		n.down = true
		from := n.commit
		w.runFor(60 * time.Second)
		n.down, n.behind, w.saturation = false, true, 100*time.Millisecond
		minRate := Config{}.withDefaults().MinRate
		n.agent.receiver.scheduler.Limits.MinRate, n.agent.donor.config.MinRate = minRate, minRate
		n.rejoin(2 * time.Minute)
		n.receivedAtMost(sizeOf(w.entries[from:n.commit]) * 11 / 10)
		received += n.received()
		needed += sizeOf(w.entries[from:n.commit])
	}
	// It was 7% when donors stole ranges from each other although there were new ones to fetch.
	if received > needed*104/100 {
		t.Errorf("%.1f%% came twice", 100*float64(received-needed)/float64(needed))
	}
}

func TestACopyEndsOnALinkBarelyFasterThanTheLog(t *testing.T) {
	// The state takes as long to copy as ten checkpoints take to pass.
	s := shape{entryBytes: 1000, segmentEntries: 50, retained: 20, stateParts: 24, linkRate: 145_000}
	w := newWorld(t, 1, s, 25)
	n := w.nodes[2]
	n.wipe()
	n.rejoin(time.Minute)
	if w.probes["rebuild: staged the log on disk"] == 0 || w.probes["rebuild: installed a checkpoint"] != 1 {
		t.Errorf("reached %v", w.probes)
	}
}

func TestACopyEndsThoughCheckpointsComeFasterThanRoundTrips(t *testing.T) {
	s := shape{entryBytes: 400, segmentEntries: 4, retained: 50, stateParts: 4, linkRate: 500_000, distance: 40 * time.Millisecond}
	w := newWorld(t, 1, s, 60)
	w.nodes[3].wipe()
	w.nodes[4].wipe()
	w.nodes[4].rejoin(10 * time.Second)
}

// A segment takes two round trips, so the last checkpoint's is always on its way when the next checkpoint appears.
func TestACopyEndsThoughItNeverHoldsEverySegmentOfTheLastCheckpoint(t *testing.T) {
	for _, linkRate := range []int64{200_000, 1_000_000} {
		s := shape{entryBytes: 1000, segmentEntries: 4, retained: 20, stateParts: 12, linkRate: linkRate, distance: 40 * time.Millisecond}
		newWorld(t, 1, s, 25).rebuildAll(30*time.Second, 2)
	}
}

func TestTwoCopiesEndOnLinksBarelyFasterThanTheLog(t *testing.T) {
	s := shape{entryBytes: 1000, segmentEntries: 50, retained: 4, stateParts: 12, linkRate: 145_000, distance: 40 * time.Millisecond}
	newWorld(t, 1, s, 25).rebuildAll(time.Minute, 2, 4)
}

// All of history lasts two round trips, and the link is ten times as fast as the log.
func TestACopyEndsThoughSegmentsExpireBeforeTheyCanBeFetched(t *testing.T) {
	s := shape{entryBytes: 1000, segmentEntries: 4, retained: 4, stateParts: 12, linkRate: 1_000_000, distance: 40 * time.Millisecond}
	newWorld(t, 1, s, 25).rebuildAll(30*time.Second, 2)
}

func TestALeaseKeepsSegmentsOnlyBrieflyAndOnlyOnADiskWithRoom(t *testing.T) {
	for diskShort, wait := range map[bool]time.Duration{false: 3 * time.Second, true: 2 * tick} {
		w := newWorld(t, 1, usual, 2)
		donor := w.nodes[1]
		leased := donor.checkpoint
		w.must(donor.agent.Receive(w.now, donor.local(), vsr.Sender{Slot: 3}, encode(inventoryRequest{Lease: leased})))
		if donor.lent != leased {
			t.Fatal("a new lease keeps no segments")
		}
		donor.diskShort = diskShort
		w.runFor(wait)
		if donor.lent != noCheckpoint || donor.pinned != leased {
			t.Errorf("after %v, the donor keeps the segments of %v and the state of %v", wait, donor.lent.Base.Point, donor.pinned.Base.Point)
		}
	}
}

func TestAReleasedSegmentIsFetchedAgainButIsNoSignOfABadDisk(t *testing.T) {
	w := newWorld(t, 1, usual, 5)
	n := w.nodes[3]
	var logged bytes.Buffer
	n.agent.receiver.repairs.recorder = repair.NewRecorder(slog.New(slog.NewTextHandler(&logged, nil)))
	ref := w.plans[n.checkpoint.Manifest].Segments[0]
	n.blobs.MarkReleased(ref)
	w.runFor(time.Second)
	if repaired := n.agent.Progress().Repaired; !n.blobs.Has(ref) || repaired > 0 || logged.Len() > 0 {
		t.Errorf("it is held: %t; %d repairs are counted, and the log has %q", n.blobs.Has(ref), repaired, logged.String())
	}
}

// rebuildAll wipes some nodes, a little after each other, and waits until each has rejoined.
func (w *world) rebuildAll(limit time.Duration, slots ...int) {
	w.Helper()
	for _, slot := range slots {
		w.nodes[slot].wipe()
		w.runFor(1300 * time.Millisecond)
	}
	for _, slot := range slots {
		w.nodes[slot].rejoin(limit)
	}
}

// A replica whose disk hangs during a copy goes on polling from memory, and asks for its lease each time.
func TestAStuckCopyDoesNotKeepTheLeaseFromAnother(t *testing.T) {
	s := shape{entryBytes: 400, segmentEntries: 4, retained: 50, stateParts: 4, linkRate: 500_000, distance: 40 * time.Millisecond}
	w := newWorld(t, 1, s, 60)
	w.nodes[3].down = true
	stuck := inventoryRequest{Lease: w.nodes[0].checkpoint}
	var poll func()
	poll = func() {
		for _, donor := range w.nodes[:3] {
			w.must(donor.agent.Receive(w.now, donor.local(), vsr.Sender{Slot: 3}, encode(stuck)))
		}
		w.after(100*time.Millisecond, poll)
	}
	poll()
	w.nodes[4].wipe()
	w.nodes[4].rejoin(20 * time.Second)
}

func TestALinkSlowerThanTheLogIsReportedAndTheCopyEndsOnceItRecovers(t *testing.T) {
	w := newWorld(t, 1, usual, 50)
	w.linkRate = 30_000
	n := w.nodes[2]
	n.wipe()
	w.runUntil("report", 30*time.Second, func() bool { return n.agent.Progress().FallingBehind })
	w.linkRate = usual.linkRate
	n.rejoin(30 * time.Second)
}

func TestProgressSurvivesPowerCuts(t *testing.T) {
	w := newWorld(t, 1, usual, 50)
	n := w.nodes[3]
	n.wipe()
	for i := 1; i <= 3; i++ {
		n.awaitBytes(i * usualBytes / 4)
		n.restart()
	}
	n.rejoin(5 * time.Second)
	n.receivedAtMost(usualBytes * 16 / 10)
}

func TestBadDonorsAreWorkedAround(t *testing.T) {
	for name, spoil := range map[string]func(*node){
		"dead":  func(n *node) { n.down = true },
		"lying": func(n *node) { n.lying = true },
		"slow":  func(n *node) { n.sendRate = 2000 },
		"hung":  func(n *node) { n.sendRate = 1 },
	} {
		for _, spoiled := range [][]int{{2}, {1, 2, 4}} { // the near follower, or all but the primary
			t.Run(fmt.Sprint(name, spoiled), func(t *testing.T) {
				w := newWorld(t, 1, usual, 50)
				n := w.nodes[3]
				n.wipe()
				n.awaitBytes(usualBytes / 4)
				for _, slot := range spoiled {
					spoil(w.nodes[slot])
				}
				t.Log(n.rejoin(20 * time.Second))
			})
		}
	}
}

func TestACopyNeedsNoPrimaryAndNoTraffic(t *testing.T) {
	w := newWorld(t, 1, usual, 50)
	w.entryBytes, w.nodes[0].down = 0, true
	w.nodes[1].wipe()
	w.nodes[1].rejoin(6 * time.Second)
}

func TestTheMaximumRateBindsAtEitherEndAndCanBeLifted(t *testing.T) {
	for _, capped := range [][]int{{3}, {0, 1, 2, 4}} {
		w := newWorld(t, 1, usual, 50)
		w.linkRate = 125e6
		n := w.nodes[3]
		n.wipe()
		for _, slot := range capped {
			w.nodes[slot].agent.SetMaxRate(120_000 / int64(len(capped)))
		}
		w.runFor(5 * time.Second)
		if done := n.agent.Progress().BytesDone; done > 5*120_000 || done < 5*60_000 {
			t.Errorf("with slots %v capped, %d bytes came in 5 s", capped, done)
		}
		for _, slot := range capped {
			w.nodes[slot].agent.SetMaxRate(0)
		}
		n.rejoin(8 * time.Second)
	}
}

func TestReplicasWithDifferentCorruptChunksRepairEachOther(t *testing.T) {
	w := newWorld(t, 1, usual, 5)
	ref := w.plans[w.nodes[0].checkpoint.Manifest].Segments[0]
	for slot, n := range w.nodes {
		n.corrupt(ref, slot)
	}
	for _, n := range w.nodes {
		w.runUntil("repair", 3*time.Second, func() bool { return n.blobs.Has(ref) })
		_, err := n.blobs.ReadAll(ref)
		w.must(err)
		n.receivedAtMost(3 * chunkBytes) // the table and the one chunk
	}
}

func TestCorruptionThatNoPeerCanRepairIsEscapedByCopyingACheckpoint(t *testing.T) {
	w := newWorld(t, 1, usual, 5)
	n := w.nodes[2]
	state := w.plans[n.checkpoint.Manifest].State
	n.blocked, n.down = true, true
	w.runFor(3 * time.Second)
	n.corrupt(state[len(state)-1], 0)
	n.down = false
	w.runUntil("install", 5*time.Second, func() bool { return !n.blocked })
}

// A round of the peers takes longer than a refusal lasts. The last of them must be asked all the same.
func TestEveryDistantPeerIsAskedForABlobThatTheOthersRefuse(t *testing.T) {
	for _, distance := range []time.Duration{50, 70, 90, 110} {
		t.Run(fmt.Sprint(distance*time.Millisecond), func(t *testing.T) {
			far := usual
			far.distance, far.standbys = distance*time.Millisecond, 2
			w := newWorld(t, 1, far, 5)
			n := w.nodes[4]
			state := w.plans[n.checkpoint.Manifest].State
			n.blocked, n.down = true, true
			w.runFor(3 * time.Second)
			w.entryBytes = 0
			n.corrupt(state[len(state)-1], 0)
			n.down = false
			w.runUntil("install", time.Minute, func() bool { return !n.blocked })
		})
	}
}

func TestTwoRebuildsEndOnALossyNetwork(t *testing.T) {
	for seed := range uint64(20) {
		s := usual
		s.retained, s.loss = 10, 0.05
		w := newWorld(t, seed, s, 12)
		first, second := w.nodes[1+seed%2], w.nodes[3+seed/2%2]
		first.wipe()
		w.runFor(time.Duration(1+seed) * 50 * time.Millisecond)
		second.wipe()
		first.rejoin(30 * time.Second)
		second.rejoin(30 * time.Second)
	}
}

func TestOnlyStoredEntriesAreServed(t *testing.T) {
	w := newWorld(t, 1, usual, 5)
	w.entryBytes = 0
	donor := w.nodes[1]
	local := donor.local()
	local.ReadableThrough -= 3
	request := logRequest{First: local.ReadableThrough, Last: local.Commit, Bytes: maxRangeBytes}
	w.must(donor.agent.Receive(w.now, local, vsr.Sender{Slot: 2}, encode(request)))
	w.runFor(tick)
	if want := len(w.entries[local.ReadableThrough-1].Encoded()); donor.servedTo[2] != want {
		t.Errorf("it served %d bytes, want one entry of %d", donor.servedTo[2], want)
	}
}

// FuzzReceive gives any message to a donor and to a replica in mid-copy.
func FuzzReceive(f *testing.F) {
	f.Add(encode(inventoryRequest{Sent: 1, Rate: 2}))
	f.Add(encode(inventory{First: 1, Last: 1 << 61, Report: rate.Report{Sent: time.Minute + 2*time.Second + 20*time.Millisecond, LogRate: 1 << 61}}))
	f.Add(encode(pieceRequest{Piece: tablePiece}))
	f.Add(encode(pieceReply{pieceRequest: pieceRequest{Piece: tablePiece}, Held: true}))
	f.Add(append(encode(pieceReply{pieceRequest: pieceRequest{Blob: blob.Sum([]byte("x"), 1)}, Held: true, Compressed: true}), 0xff, 0xff, 0xff, 0xff, 0x07))
	f.Add(encode(logRequest{First: 1, Last: 1 << 61}))
	f.Add(append(encode(logReply{logRequest: logRequest{First: 1, Last: 1}}), vsr.Entry{Point: vsr.Point{Index: 1}, Kind: vsr.KindNoop}.Seal().Encoded()...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		w := newWorld(t, 1, shape{entryBytes: 100, segmentEntries: 50, retained: 3, stateParts: 2, linkRate: 200_000}, 3)
		w.nodes[1].wipe()
		w.runFor(3 * tick)
		for _, n := range w.nodes[:2] {
			_ = n.agent.Receive(w.now, n.local(), vsr.Sender{Slot: 2}, payload)
		}
		w.nodes[1].rejoin(30 * time.Second)
	})
}

// With no writes the log doesn't grow, so a copy never falls behind it, however slow the followers are.
func TestThePrimaryHelpsVerySlowFollowersInAnIdleCluster(t *testing.T) {
	w := newWorld(t, 1, usual, 50)
	w.entryBytes = 0
	w.runFor(time.Second)
	w.nodes[1].down, w.nodes[4].down, w.nodes[2].sendRate = true, true, 3000
	w.nodes[3].wipe()
	w.nodes[3].rejoin(20 * time.Second)
}

// At a low rate, requests are seconds apart.
func TestAPollChangesThePaceHoweverOldTheLastRequest(t *testing.T) {
	w := newWorld(t, 1, usual, 5)
	donor := w.nodes[1]
	request := logRequest{requestHeader: requestHeader{Rate: rate.MinFlowRate}, First: donor.commit, Last: donor.commit}
	w.must(donor.agent.Receive(w.now, donor.local(), vsr.Sender{Slot: 2}, encode(request)))
	w.runFor(2 * time.Second)
	w.must(donor.agent.Receive(w.now, donor.local(), vsr.Sender{Slot: 2}, encode(inventoryRequest{Rate: 1e6})))
	if donor.pace[2] != 1e6 {
		t.Errorf("the pace is %d", donor.pace[2])
	}
}

func TestNoCheckpointIsCalledForCloseToAnother(t *testing.T) {
	for _, c := range []struct {
		since   int64 // percent of the interval
		writing bool
		want    int
	}{{50, false, 1}, {50, true, 0}, {5, false, 0}, {98, false, 0}} {
		w := newWorld(t, 1, usual, 50)
		primary := w.nodes[0].agent.donor
		primary.local.Leading = true
		primary.local.Store = StoreState{Checkpointing: c.writing, SinceCheckpoint: c.since << 20, CheckpointBytes: 100 << 20}
		primary.onCheckpointRequest(checkpointWanted)
		if w.probes["asked for a checkpoint"] != c.want {
			t.Errorf("%+v: it asked for %d", c, w.probes["asked for a checkpoint"])
		}
	}
}

func TestChunksThatCompressTakeLessOfTheLink(t *testing.T) {
	for _, lying := range []bool{false, true} {
		s := usual
		s.zeroBytes = 40
		w := newWorld(t, 1, s, 50)
		n := w.nodes[3]
		w.nodes[2].lying = lying
		n.wipe()
		n.rejoin(20 * time.Second)
		n.receivedAtMost(usualBytes * 7 / 10)
	}
}

func TestChunksThatDoNotCompressAreSeldomTried(t *testing.T) {
	var c compressor
	random, text := make([]byte, 4096), bytes.Repeat([]byte("invoice "), 512)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	if _, compressed := c.compress(text, 2*maxCompressedRate); compressed {
		t.Error("a chunk was compressed for a fast link")
	}
	c.compress(random, 1e6)
	for i := range skippedChunks + 2 {
		if _, compressed := c.compress(text, 1e6); compressed != (i >= skippedChunks) {
			t.Errorf("chunk %d after a random one: compressed is %v", i, compressed)
		}
	}
}

func TestACopyDoesNotRunFarAheadOfItsIndexing(t *testing.T) {
	w := newWorld(t, 1, usual, 50)
	n := w.nodes[3]
	n.unindexed = maxUnindexed + 1
	n.wipe()
	w.runFor(5 * time.Second) // in which it would have copied everything
	n.receivedAtMost(usualBytes * 9 / 10)
	n.unindexed = 0
	n.rejoin(20 * time.Second)
}

func TestAnAbandonedCopyNoLongerSlowsThePull(t *testing.T) {
	w := newWorld(t, 1, usual, 50)
	n := w.nodes[3]
	n.unindexed = maxUnindexed + 1
	n.wipe()
	w.runUntil("it is ahead of its indexing", time.Second, n.agent.receiver.copy.indexer.backlogged)
	n.agent.receiver.endCopy()
	w.runUntil("its last job has ended", time.Second, func() bool { return n.agent.receiver.copy.indexer.running == 0 })
	if n.agent.receiver.copy.indexer.backlogged() {
		t.Error("whatever it fetches next would be held to the minimum rate")
	}
}

// A replica on a lost branch is outvoted, and rolls back. Only its log then shows that a checkpoint would replace its history.
func TestADivergedReplicaPullsTheLogBeforeItCopiesALaterCheckpoint(t *testing.T) {
	w := newWorld(t, 1, usual, 5)
	n := w.nodes[3]
	n.down = true
	w.runUntil("a checkpoint", 2*time.Second, func() bool { return w.nodes[0].checkpoint.Base.Index > n.commit })
	w.entryBytes = 0
	n.down, n.behind, n.blocked, n.diverged, n.full = false, true, true, true, true
	w.runFor(2 * time.Second)
	if w.probes["rebuild: installed a checkpoint"] > 0 {
		t.Fatal("a checkpoint has replaced a log that was never compared")
	}
	n.full = false
	w.runUntil("an install", 5*time.Second, func() bool { return !n.blocked })
}
