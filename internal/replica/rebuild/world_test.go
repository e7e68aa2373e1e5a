package rebuild

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A world is five Agents on a simulated network, over real blob stores. In place of the
// protocol there is one growing log, which every node follows unless it is behind. In place of the
// ledger there is a state of random blobs, half of which change at each checkpoint.
type world struct {
	*testing.T
	shape
	rng    *rand.Rand
	now    time.Duration
	events []event // soonest last
	nodes  []*node
	sites  []string
	probes map[string]int

	commitLatency time.Duration // at every node

	entries     []*vsr.Entry // entry i is at i-1
	checkpoints []storage.Checkpoint
	plans       map[blob.Ref]storage.Plan // by manifest
	contents    map[blob.Ref][]byte
	archive     *fakeArchive // or nil
}

type shape struct {
	entryBytes     int // one is appended at each tick; 0 stops the log
	burstBytes     int // if set, the size of the first 25 entries in every 400
	segmentEntries int // each segment is followed by a checkpoint
	retained       int // segments
	stateParts     int
	linkRate       int64         // into each node
	distance       time.Duration // one way between sites, if more than 2 ms
	loss           float64
	standbys       int           // further nodes, at the first site
	zeroBytes      int           // how many of every 64 bytes in a blob are zero, which makes it compress
	saturation     time.Duration // the longest that a job or a message waits for a processor
}

const (
	tick       = 10 * time.Millisecond
	chunkBytes = 1024
	partBytes  = 8 << 10
)

var sites = []string{"a", "a", "b", "b", "c"}

type event struct {
	at  time.Duration
	run func()
}

// newWorld starts with a history of some segments. Slot 0 leads.
func newWorld(t *testing.T, seed uint64, s shape, segments int) *world {
	w := &world{
		T: t, shape: s, rng: rand.New(rand.NewPCG(seed, 0)), now: time.Minute,
		probes: map[string]int{}, plans: map[blob.Ref]storage.Plan{}, contents: map[blob.Ref][]byte{},
	}
	w.sites = slices.Concat(sites, slices.Repeat(sites[:1], s.standbys))
	for slot := range w.sites {
		n := &node{world: w, slot: vsr.Slot(slot), leading: slot == 0}
		w.nodes = append(w.nodes, n)
		n.wipe()
		n.behind = false
	}
	for range segments * s.segmentEntries {
		w.appendEntry()
	}
	for _, n := range w.nodes {
		n.follow()
	}
	w.tick()
	w.runFor(2 * time.Second)
	return w
}

func (w *world) after(delay time.Duration, run func()) {
	e := event{w.now + delay, run}
	i, _ := slices.BinarySearchFunc(w.events, e, func(a, b event) int { return int(b.at - a.at) })
	w.events = slices.Insert(w.events, i, e)
}

func (w *world) runUntil(what string, limit time.Duration, done func() bool) (took time.Duration) {
	w.Helper()
	start := w.now
	for !done() {
		if w.now-start > limit {
			w.Fatalf("no %s within %v; reached %v", what, limit, w.probes)
		}
		e := w.events[len(w.events)-1]
		w.events, w.now = w.events[:len(w.events)-1], e.at
		e.run()
	}
	return w.now - start
}

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	w.runUntil("end", 2*d, func() bool { return w.now >= end })
}

func (w *world) tick() {
	if w.entryBytes > 0 {
		w.appendEntry()
	}
	for _, n := range w.nodes {
		if !n.down {
			n.follow()
			n.agent.Tick(w.now, n.local())
		}
	}
	w.after(tick, w.tick)
}

func (w *world) appendEntry() {
	e := vsr.Entry{Point: vsr.Point{Index: w.head() + 1}, Kind: vsr.KindOperations}
	if len(w.entries) > 0 {
		e.Parent = w.entries[len(w.entries)-1].Hash
	}
	size := w.entryBytes/2 + w.rng.IntN(w.entryBytes)
	if w.burstBytes > 0 && len(w.entries)%400 < 25 {
		size = w.burstBytes
	}
	w.entries = append(w.entries, e.Seal(make([]byte, size)))
	if len(w.entries)%w.segmentEntries != 0 {
		return
	}
	plan := storage.Plan{Segments: []blob.Ref{w.randomBlob(w.segmentEntries * w.entryBytes)}}
	var last storage.Plan
	if n := len(w.checkpoints); n > 0 {
		last = w.plans[w.checkpoints[n-1].Manifest]
	}
	plan.Segments = append(plan.Segments, last.Segments[:min(len(last.Segments), w.retained-1)]...)
	for plan.State = slices.Clone(last.State[:len(last.State)/2]); len(plan.State) < w.stateParts; {
		plan.State = append(plan.State, w.randomBlob(partBytes))
	}
	c := storage.Checkpoint{Base: vsr.Base{Point: w.entries[len(w.entries)-1].Point}, Manifest: w.randomBlob(100)}
	w.checkpoints, w.plans[c.Manifest] = append(w.checkpoints, c), plan
}

func (w *world) randomBlob(size int) blob.Ref {
	var data []byte
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, w.rng.Uint64())
		if len(data)%64 == 0 {
			clear(data[len(data)-w.zeroBytes:])
		}
	}
	ref := blob.Sum(data, chunkBytes)
	w.contents[ref] = data
	return ref
}

func (w *world) head() vsr.Index { return vsr.Index(len(w.entries)) }

func (w *world) refs(c storage.Checkpoint) []blob.Ref {
	if c == noCheckpoint {
		return nil
	}
	return slices.Concat([]blob.Ref{c.Manifest}, w.plans[c.Manifest].State, w.plans[c.Manifest].Segments)
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// A node is the Host, Store and Log of one Agent.
type node struct {
	*world
	slot  vsr.Slot
	agent *Agent
	fs    *memfs.FS
	blobs *blob.Store
	lists *postings.Index
	life  int

	leading, down, behind, blocked bool
	diverged, full                 bool // full: the host takes no entries
	lying, diskShort, diskTight    bool
	sendRate                       int64 // if set, the rate at which the node sends data, whatever the pace
	indexCrowded                   bool
	indexBacklogBytes              int64
	unindexed                      int

	// Each read for a peer has the disk to itself for readTime, and takes readLatency more.
	readTime, readLatency time.Duration
	diskUntil             time.Duration // when the disk's queue is empty

	first, commit                    vsr.Index
	checkpoint, target, pinned, lent storage.Checkpoint
	lentSegments                     int

	pace, sentUntil [vsr.MaxSlots]int64
	readUntil       [vsr.MaxSlots][2]time.Duration // for small messages and for data
	inboundUntil    time.Duration
	servedTo        [vsr.MaxSlots]int
}

func (n *node) wipe() {
	n.fs, n.first, n.commit, n.checkpoint, n.target = memfs.New(), 1, 0, noCheckpoint, noCheckpoint
	n.restart()
}

func (n *node) restart() {
	var err error
	n.fs = n.fs.Crash(n.rng)
	n.blobs, err = blob.Open(n.fs)
	n.must(err)
	n.life, n.down, n.behind, n.pinned = n.life+1, false, true, noCheckpoint
	n.lent, n.lists = noCheckpoint, postings.NewIndex(n.fs, listGeometry, nil)
	n.agent = New(Config{Self: n.slot, Sites: n.sites, MinRate: 10 << 10, StageMemoryBytes: 16 << 10, ReadArchived: n.readArchived}, n, n, n)
}

func (n *node) local() Local {
	return Local{
		Log: vsr.LogID{1}, Membership: vsr.Membership{Members: vsr.FirstSlots(len(n.agent.receiver.config.Sites))}, Commit: n.commit, ReadableThrough: n.commit, MustPull: n.behind, Blocked: n.blocked, HasRoom: !n.full, DiskShort: n.diskShort, DiskTight: n.diskTight,
		CommitLatency: n.commitLatency, HasArchive: n.archive != nil, Diverged: n.diverged, Leading: n.leading, AppendedBytes: int64(n.commit) * int64(len(n.entries[0].Encoded())-len(n.entries[0].Body)+n.entryBytes),
		Store: StoreState{
			Applied: n.checkpoint.Base.Index, Checkpoint: n.checkpoint, Damaged: len(n.Damaged()),
			IndexCrowded: n.indexCrowded, IndexBacklogBytes: n.indexBacklogBytes,
		},
	}
}

// follow keeps up with the log, makes the checkpoint that is due, and trims the log to the checkpoint before.
func (n *node) follow() {
	if !n.behind {
		n.commit = n.head()
	}
	due := int(n.commit)/n.segmentEntries - 1
	if due < 0 || n.blocked || n.checkpoints[due].Base.Index <= n.checkpoint.Base.Index {
		return
	}
	old := n.refs(n.checkpoint)
	n.checkpoint = n.checkpoints[due]
	n.first = max(n.first, min(vsr.Index(due*n.segmentEntries), n.agent.KeepLogAfter())+1)
	for _, ref := range n.refs(n.checkpoint) {
		if !slices.Contains(old, ref) {
			_, err := n.blobs.Put(n.contents[ref], chunkBytes)
			n.must(err)
		}
	}
	n.collect()
}

func (n *node) collect() {
	keep := slices.Concat(n.refs(n.checkpoint), n.refs(n.target))
	if n.pinned != noCheckpoint {
		refs := n.refs(n.pinned)
		keep = append(keep, refs[:1+n.stateParts+min(n.lentSegments, len(refs)-1-n.stateParts)]...)
	}
	n.must(n.blobs.Collect(func(h blob.Hash) bool {
		return slices.ContainsFunc(keep, func(ref blob.Ref) bool { return ref.Hash == h })
	}))
}

// later runs f unless the process has ended by then.
func (n *node) later(delay time.Duration, f func()) {
	life := n.life
	n.after(delay, func() {
		if n.life == life && !n.down {
			f()
		}
	})
}

func (w *world) awaitProcessor() time.Duration {
	if w.saturation == 0 {
		return 0
	}
	return time.Duration(w.rng.Int64N(int64(w.saturation)))
}

func (n *node) Go(lane work.Lane, job work.Job) {
	delay := 200*time.Microsecond + n.awaitProcessor()
	if lane == work.Fetch {
		delay += n.archive.nextLatency()
	}
	if lane == work.Serve {
		n.diskUntil = max(n.diskUntil, n.now) + n.readTime
		delay += n.diskUntil - n.now + n.readLatency
	}
	n.later(delay, func() {
		if then := job(); then != nil {
			n.later(50*time.Microsecond, then)
		}
	})
}

func (n *node) Send(to vsr.Slot, parts ...[]byte) {
	payload, peer := bytes.Join(parts, nil), n.nodes[to]
	if n.rng.Float64() < n.loss {
		return
	}
	delay := 100 * time.Microsecond
	if n.sites[to] != n.sites[n.slot] {
		delay = max(2*time.Millisecond, n.distance)
	}
	if len(parts) > 1 { // small messages take no time, so that only data fills a link
		peer.inboundUntil = max(peer.inboundUntil, n.now) + time.Duration(int64(len(payload))*1e9/n.linkRate)
		delay += peer.inboundUntil - n.now
	}
	if n.saturation > 0 { // which delays messages, but keeps them in order
		n.readUntil[to][len(parts)-1] = max(n.readUntil[to][len(parts)-1]+1, n.now+delay+n.awaitProcessor())
		delay = n.readUntil[to][len(parts)-1] - n.now
	}
	deliver := func() {
		if !peer.down {
			n.must(peer.agent.Receive(n.now, peer.local(), vsr.Sender{Slot: n.slot}, payload))
		}
	}
	n.after(delay, deliver)
	if n.rng.Float64() < n.loss {
		n.after(delay+time.Duration(n.rng.Int64N(int64(2*time.Second))), deliver)
	}
}

func (n *node) SendBulk(to vsr.Slot, parts ...[]byte) {
	data := bytes.Clone(parts[1])
	n.servedTo[to] += len(data)
	if n.lying {
		data[n.rng.IntN(len(data))]++
	}
	n.sentUntil[to] = max(n.sentUntil[to], int64(n.now))
	if n.sendRate > 0 {
		n.sentUntil[to] += int64(len(data)) * 1e9 / n.sendRate
	} else if n.pace[to] > 0 {
		n.sentUntil[to] += int64(len(data)) * 1e9 / n.pace[to]
	}
	n.later(time.Duration(n.sentUntil[to])-n.now, func() { n.Send(to, parts[0], data) })
}

func (n *node) Pace(to vsr.Slot, rate int64) { n.pace[to] = rate }
func (n *node) Checkpoint()                  { n.probes["asked for a checkpoint"]++ }
func (n *node) Fail(err error)               { n.Fatal(err) }
func (n *node) Probe(name string)            { n.probes[name]++ }

func (n *node) Learn(committed []*vsr.Entry) error {
	for _, e := range committed {
		if e.Index > n.commit+1 || e.Hash != n.entries[e.Index-1].Hash {
			n.Fatalf("slot %d at %d was given the wrong entry %v", n.slot, n.commit, e.Point)
		}
		n.commit = max(n.commit, e.Index)
	}
	return nil
}

func (n *node) RelyOn(vsr.Sender) bool      { return true }
func (n *node) Contradicted(donor vsr.Slot) { n.Fatal("contradicted by", donor) }

// CaughtUp ends the pull if the node is within 50 entries of the head, which stands for what the primary keeps in memory.
func (n *node) CaughtUp() { n.behind = n.behind && n.commit+50 < n.head() }

func (n *node) Install(c storage.Checkpoint, done func(error)) {
	n.later(50*time.Millisecond, func() {
		for _, ref := range n.refs(c) {
			if data, err := n.blobs.ReadAll(ref); err != nil || !bytes.Equal(data, n.contents[ref]) {
				n.Fatalf("slot %d installs without %v: %v", n.slot, ref, err)
			}
		}
		n.checkpoint, n.target, n.blocked = c, noCheckpoint, false
		if n.commit < c.Base.Index {
			n.first, n.commit = c.Base.Index+1, c.Base.Index
		}
		done(nil)
	})
}

func (n *node) Damaged() []blob.Ref {
	if n.target != noCheckpoint && !n.blocked {
		return nil
	}
	return slices.DeleteFunc(n.refs(n.checkpoint), n.blobs.Has)
}

func (n *node) Lend(c storage.Checkpoint, segments int) bool {
	if c != n.checkpoint && c != n.pinned {
		c = noCheckpoint
	}
	n.pinned, n.lent, n.lentSegments = c, c, segments
	if segments == 0 {
		n.lent = noCheckpoint
	}
	return c != noCheckpoint
}

func (n *node) BeginInstall(c storage.Checkpoint) (storage.Plan, error) {
	if !n.blobs.Has(c.Manifest) {
		return storage.Plan{}, blob.ErrMissing
	}
	n.target = c
	n.collect()
	return n.plans[c.Manifest], nil
}

func (n *node) Blobs() *blob.Store             { return n.blobs }
func (n *node) ReleaseBefore(storage.Position) {}
func (n *node) AbortInstall()                  { n.target = noCheckpoint }
func (n *node) First() vsr.Index               { return n.first }
func (n *node) Last() vsr.Index                { return n.commit }

func (n *node) After(i vsr.Index) (entries, bytes int64) {
	later := n.entries[min(i, n.commit):n.commit]
	return int64(len(later)), int64(sizeOf(later))
}

func (n *node) IndexCopied(fresh storage.InMemorySegments) (int, error) {
	for ref, contents := range fresh {
		if data, _ := io.ReadAll(contents); blob.Sum(data, int(ref.ChunkBytes)) != ref {
			n.Errorf("what was kept in memory is not %v", ref)
		}
		n.probes["indexed from memory"]++
	}
	return n.unindexed, nil
}

func (n *node) Read(from vsr.Index, maxBytes int) (entries []*vsr.Entry, err error) {
	if from < n.first {
		return nil, wal.ErrTrimmed
	}
	for i := from; i <= n.commit && (i == from || maxBytes > 0); i++ {
		entries = append(entries, n.entries[i-1])
		maxBytes -= len(n.entries[i-1].Encoded())
	}
	return entries, nil
}

// rejoin waits until the node follows the live log again.
func (n *node) rejoin(limit time.Duration) time.Duration {
	n.Helper()
	return n.runUntil("rejoining", limit, func() bool { return !n.behind })
}

func (n *node) received() (bytes int) {
	for _, donor := range n.nodes {
		bytes += donor.servedTo[n.slot]
	}
	return bytes
}

// corrupt damages one chunk of a blob, and tells the blob store.
func (n *node) corrupt(ref blob.Ref, chunk int) {
	file, err := n.fs.Open(ref.Path(), 0)
	n.must(err)
	_, err = file.WriteAt([]byte("bad"), int64(chunk*chunkBytes))
	n.must(err)
	n.blobs.MarkDamaged(ref)
}
