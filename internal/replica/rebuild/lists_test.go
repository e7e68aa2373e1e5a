package rebuild

import (
	"bytes"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

var (
	listGeometry = postings.Geometry{LeafWidth: 1024, FanOut: 4}
	// listed has lists of levels 1 to 3, of which the widest have several pieces.
	listed = postings.Range{First: 1, Last: 5<<16 + 2<<14 + 3<<12}
	// listShape has a fast link, and little history besides the lists.
	listShape = shape{entryBytes: 400, segmentEntries: 100, retained: 2, stateParts: 2, linkRate: 20_000_000}
)

func (n *node) Lists() *postings.Index { return n.lists }

// A countingSource gives each position one posting.
type countingSource struct {
	amount int64
	stamp  uint64
	read   storage.Position // how many positions have been asked for
}

func (s *countingSource) Collect(c *postings.Collector, r postings.Range) error {
	s.read += r.Width()
	c.Decode(r, func() {
		for p := r.First; p <= r.Last; p++ {
			c.Add(postings.Key(p*7919%100_003), p, postings.Sums{s.amount})
		}
	})
	return nil
}

func (s *countingSource) Stamp(p storage.Position) (uint64, error) { return s.stamp + uint64(p), nil }

func (n *node) stepLists(source *countingSource) (worked bool) {
	worked, err := n.lists.Step(source, postings.Limits{Wanted: listed, RoomBytes: 1 << 30, Build: true})
	if !vfs.IsNoSpace(err) {
		n.must(err)
	}
	return worked
}

// newListedWorld gives the first nodes the lists of one source each.
func newListedWorld(t *testing.T, s shape, sources ...countingSource) *world {
	w := newWorld(t, 1, s, 3)
	for slot := range sources {
		for w.nodes[slot].stepLists(&sources[slot]) {
		}
	}
	return w
}

// makeLists takes ten steps a second until the node lacks no list, and returns the share of the records that it has read.
func (n *node) makeLists(source countingSource, meanwhile func()) float64 {
	n.Helper()
	for start := n.now; n.lists.Unlisted(listed) > 0; n.runFor(10 * tick) {
		if n.now-start > 5*time.Minute {
			n.Fatalf("%d positions have no list; reached %v", n.lists.Unlisted(listed), n.probes)
		}
		n.stepLists(&source)
		meanwhile()
	}
	return float64(source.read) / float64(listed.Width())
}

// requireListsOf checks that the node's lists are sound, and that the widest is the same as a peer's.
func (n *node) requireListsOf(peer *node) {
	n.Helper()
	for _, l := range n.lists.Lists() {
		n.must(l.Check(64))
	}
	own, other := n.lists.Lists()[0], peer.lists.Lists()[0]
	got, err := own.Fetch(0, int(own.Bytes()))
	n.must(err)
	if want, _ := other.Fetch(0, int(other.Bytes())); own.Descriptor != other.Descriptor || !bytes.Equal(got, want) || own.Pieces() < 2 {
		n.Errorf("slot %d has the list %v, and its peer %v", n.slot, own.Descriptor, other.Descriptor)
	}
}

var sound = countingSource{amount: 1 << 40}

func TestListsAreDownloadedAndNotMadeFromTheRecords(t *testing.T) {
	for name, fault := range map[string]func(w *world){
		"none":            func(*world) {},
		"lost messages":   func(w *world) { w.loss = 0.05 },
		"a lying donor":   func(w *world) { w.nodes[1].lying = true },
		"a donor dies":    func(w *world) { w.nodes[2].down = w.nodes[2].servedTo[4] > 0 },
		"a donor's wiped": func(w *world) { w.nodes[3].lists = postings.NewIndex(w.nodes[3].fs, listGeometry, nil) },
		"a restart": func(w *world) {
			if n := w.nodes[4]; n.life == 1 && n.agent.receiver.lists.nextPiece > 1 {
				n.restart()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newListedWorld(t, listShape, sound, sound, sound, sound)
			n := w.nodes[4]
			if share := n.makeLists(sound, func() { fault(w) }); share > 0.05 || w.nodes[0].servedTo[4] > 0 {
				t.Errorf("%.0f%% of the records were read, and the primary sent %d bytes", 100*share, w.nodes[0].servedTo[4])
			}
			n.requireListsOf(w.nodes[0])
			if names, err := n.fs.List("postings"); err != nil || len(names) > len(n.lists.Lists()) {
				t.Errorf("%d lists have the files %v: %v", len(n.lists.Lists()), names, err)
			}
		})
	}
}

func TestOneReplicaCannotPassOnAWrongList(t *testing.T) {
	w := newListedWorld(t, listShape, sound, countingSource{amount: 5})
	if share := w.nodes[4].makeLists(sound, func() {}); share < 1 || w.nodes[4].received() > 0 {
		t.Errorf("%.0f%% of the records were read, and %d bytes were downloaded", 100*share, w.nodes[4].received())
	}
}

func TestAListOfAnotherHistoryEndsTheDownloads(t *testing.T) {
	other := countingSource{amount: 5, stamp: 1 << 50}
	w := newListedWorld(t, listShape, sound, other, other)
	if share := w.nodes[4].makeLists(sound, func() {}); share < 1 || w.probes["rebuild: downloaded a posting list"] != 1 {
		t.Errorf("%.0f%% of the records were read; reached %v", 100*share, w.probes)
	}
}

func TestAFullDiskOnlyPostponesADownload(t *testing.T) {
	w := newListedWorld(t, listShape, sound, sound, sound)
	n := w.nodes[4]
	w.entryBytes = 0
	n.stepLists(new(sound))
	n.stepLists(new(sound))
	n.fs.FailAfter(2, syscall.ENOSPC)
	w.runUntil("rest", time.Second, func() bool { return n.agent.receiver.lists.restUntil > 0 })
	n.fs.FailAfter(0, nil)
	w.runFor(time.Minute)
	if share := n.makeLists(sound, func() {}); share > 0.05 {
		t.Errorf("%.0f%% of the records were read", 100*share)
	}
}

// A voter gets the live log besides. A copy's least rate, which must outrun the log, would overfill a link that has little to spare.
func TestADownloadOfListsNeedNotOutrunTheLog(t *testing.T) {
	busy := listShape
	busy.entryBytes, busy.linkRate = 2000, 100_000
	w := newListedWorld(t, busy, sound, sound, sound)
	n, source := w.nodes[4], sound
	n.stepLists(&source)
	n.stepLists(&source)
	w.runUntil("download", time.Second, func() bool { return n.agent.receiver.lists.download != nil })
	if least := n.agent.receiver.scheduler.LogRate(w.now); least > 0 {
		t.Errorf("the download must outrun %.0f bytes a second", least)
	}
}
