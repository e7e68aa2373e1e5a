package rebuild

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// A fakeArchive has every blob of a world.
type fakeArchive struct {
	latency time.Duration
	err     error
	lying   bool

	hangs    func(request int) bool // or nil
	requests int
}

func (a *fakeArchive) nextLatency() time.Duration {
	a.requests++
	if a.hangs != nil && a.hangs(a.requests) {
		return time.Hour
	}
	return a.latency
}

func (w *world) readArchived(ref blob.Ref, number int) (piece []byte, err error) {
	if w.archive.err != nil {
		return nil, w.archive.err
	}
	for i, chunk := range slices.Collect(slices.Chunk(w.contents[ref], chunkBytes)) {
		if sum := sha256.Sum256(chunk); number == tablePiece {
			piece = append(piece, sum[:]...)
		} else if i == number {
			piece = slices.Clone(chunk)
		}
	}
	if w.archive.lying {
		piece[0] ^= 1
	}
	return piece, nil
}

func rebuildWith(t *testing.T, archive *fakeArchive, maxRate int64) (n *node, took time.Duration) {
	w := newWorld(t, 1, usual, 50)
	w.archive, n = archive, w.nodes[2]
	n.wipe()
	n.agent.SetMaxRate(maxRate)
	return n, n.rejoin(time.Minute)
}

func TestTheArchiveSparesTheFollowersWithinTheMaximumRate(t *testing.T) {
	const maxRate = 300_000
	n, took := rebuildWith(t, &fakeArchive{latency: 30 * time.Millisecond}, maxRate)
	p := n.agent.Progress()
	if p.BytesFromArchive < usualBytes*8/10 || float64(p.BytesDone) > 1.1*maxRate*took.Seconds() {
		t.Errorf("after %v, progress is %+v", took, p)
	}
	n.receivedAtMost(usualBytes * 3 / 10)
}

func TestARebuildDoesNotWaitForABadArchive(t *testing.T) {
	_, without := rebuildWith(t, nil, 0)
	for name, archive := range map[string]*fakeArchive{
		"hung": {latency: time.Hour}, "slow": {latency: 200 * time.Millisecond},
		"down": {err: errors.New("down")}, "empty": {err: blob.ErrMissing}, "corrupt": {lying: true},
	} {
		if _, took := rebuildWith(t, archive, 0); took > without+time.Second {
			t.Errorf("with an archive that is %s, a rebuild took %v, and with none %v", name, took, without)
		}
	}
}

// New segments keep the archive answering, so it never looks silent.
func TestARebuildDoesNotWaitForOneRequestThatHangs(t *testing.T) {
	busy := usual
	busy.segmentEntries = 10
	rebuild := func(archive *fakeArchive) time.Duration {
		w := newWorld(t, 1, busy, 50)
		w.archive = archive
		w.nodes[2].wipe()
		return w.nodes[2].rejoin(2 * time.Minute)
	}
	without := rebuild(nil)
	for _, err := range []error{nil, blob.ErrMissing} {
		for _, period := range []int{5, 100, 1 << 30} {
			archive := &fakeArchive{latency: 30 * time.Millisecond, err: err, hangs: func(request int) bool { return request%period == 1 }}
			if took := rebuild(archive); took > without+time.Second {
				t.Errorf("if one request in %d hangs and the others give %v, a rebuild takes %v, and without an archive %v", period, err, took, without)
			}
		}
	}
}

func TestTheArchiveRepairsASegmentThatIsCorruptOnEveryReplica(t *testing.T) {
	w := newWorld(t, 1, usual, 5)
	w.archive = &fakeArchive{latency: 30 * time.Millisecond}
	ref := w.plans[w.nodes[0].checkpoint.Manifest].Segments[0]
	for _, n := range w.nodes {
		n.corrupt(ref, 3)
	}
	for _, n := range w.nodes {
		w.runUntil("repair", 3*time.Second, func() bool { return n.blobs.Has(ref) })
		_, err := n.blobs.ReadAll(ref)
		w.must(err)
	}
}
