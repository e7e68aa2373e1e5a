package storage

import (
	"encoding/binary"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A Checkpoint names the whole state after one entry. Every replica that executes that entry
// makes the same Checkpoint. The zero Checkpoint stands for the empty log.
type Checkpoint struct {
	Base     vsr.Base // the entry
	Manifest blob.Ref // lists all the other blobs
	Bytes    int64    // of the state and the segments together
	Last     Position // of its last record; 0 if there has been none
}

// Append encodes c.
func (c Checkpoint) Append(b []byte) []byte {
	b = wire.AppendBool(b, c != Checkpoint{})
	if c == (Checkpoint{}) {
		return b
	}
	b = binary.AppendVarint(c.Manifest.Append(c.Base.Append(b)), c.Bytes)
	return binary.AppendUvarint(b, uint64(c.Last))
}

// ReadCheckpoint decodes what [Checkpoint.Append] wrote.
func ReadCheckpoint(r *wire.Reader) Checkpoint {
	if !r.Bool() {
		return Checkpoint{}
	}
	c := Checkpoint{Base: vsr.ReadBase(r), Manifest: blob.ReadRef(r), Bytes: r.Varint(), Last: Position(r.Uvarint())}
	r.Require(c.Bytes >= 0)
	return c
}

// CheckpointOf names the checkpoint whose manifest m is stored as ref.
func CheckpointOf(ref blob.Ref, m *checkpoint.Manifest) Checkpoint {
	return Checkpoint{Base: m.Base, Manifest: ref, Bytes: m.Bytes(), Last: m.End() - 1}
}

// An OpenCheckpoint is a checkpoint whose manifest is in memory. Only its Loader ever changes.
type OpenCheckpoint struct {
	Checkpoint
	Contents   *checkpoint.Manifest
	StateBlobs []blob.Ref // the manifest and the parts of the state
	// Loader reads the state. During an install it may already hold most of the state, and
	// passes from each target to the next.
	Loader *checkpoint.Loader

	held          []checkpoint.Segment   // see [checkpoint.Manifest.Held]
	segmentStarts map[blob.Hash]Position // the first position of each of those
}

func (s *Store) newOpenCheckpoint(ref blob.Ref, m *checkpoint.Manifest) *OpenCheckpoint {
	held := m.Held()
	starts := make(map[blob.Hash]Position, len(held))
	for _, each := range held {
		starts[each.Ref.Hash] = each.First
	}
	return &OpenCheckpoint{
		held:          held,
		segmentStarts: starts,
		Checkpoint:    CheckpointOf(ref, m),
		Contents:      m,
		StateBlobs:    append([]blob.Ref{ref}, m.State()...),
		Loader:        checkpoint.NewLoader(s.blobs, s.format.NewState, s.options.Thresholds.ParallelRestoreRows, s.options.Scheduler),
	}
}

func (s *Store) openCheckpoint(manifest blob.Ref) (*OpenCheckpoint, error) {
	m, err := checkpoint.Read(s.blobs, manifest)
	if err != nil {
		return nil, err
	}
	return s.newOpenCheckpoint(manifest, m), nil
}

func (c *OpenCheckpoint) marker(copying bool) checkpoint.Marker {
	return checkpoint.Marker{Index: c.Base.Index, Manifest: c.Manifest, Copying: copying}
}

// lists reports whether c holds a segment.
func (c *OpenCheckpoint) lists(s checkpoint.Segment) bool {
	return c.segmentStarts[s.Ref.Hash] == s.First
}

// dropped reports whether c, which may be nil, has expired a segment and no longer holds it in that form.
func (c *OpenCheckpoint) dropped(s checkpoint.Segment) bool {
	return c != nil && s.End() <= c.Contents.Oldest && !c.lists(s)
}

// A checkpointSet holds the roots for garbage collection: the checkpoints that decide which
// blobs stay on the disk. Any of its pointers may be nil.
type checkpointSet struct {
	newest   *OpenCheckpoint   // the newest that is committed
	previous *OpenCheckpoint   // a restart may fall back on this one if the newest is corrupt
	target   *OpenCheckpoint   // is being copied from peers, to be installed
	pinned   []*OpenCheckpoint // are being archived; listed once for each Pin
	lease    lease             // is being copied by peers

	// passedOver is a damaged checkpoint that is later than newest, and that execution is making again.
	// Until then, its intact files may be the only copies.
	passedOver *OpenCheckpoint

	unconfirmed []*OpenCheckpoint // written since the newest, oldest first; see [Store.Confirm]
	confirmed   *OpenCheckpoint   // the element of unconfirmed that Flush is to commit

	releasedBefore Position // see [Store.ReleaseBefore]
	needsGC        bool     // something has left the set since the last collection
}

// add makes c the newest checkpoint. That ends an install which c has made needless.
func (set *checkpointSet) add(c *OpenCheckpoint) {
	set.previous, set.newest = set.newest, c
	if set.target != nil && set.target.Base.Index <= c.Base.Index {
		set.target = nil
	}
	if set.passedOver != nil && set.passedOver.Base.Index <= c.Base.Index {
		set.passedOver = nil
	}
}

// released reports whether a segment may be deleted ahead of an install.
// Both [Store.ReleaseBefore] and the target's manifest must allow it.
func (set *checkpointSet) released(s checkpoint.Segment) bool {
	return s.End() <= set.releasedBefore && set.target.dropped(s)
}

// complete lists the committed checkpoints whose state is kept on this disk.
func (set *checkpointSet) complete() []*OpenCheckpoint {
	all := append([]*OpenCheckpoint{set.newest, set.previous, set.lease.checkpoint}, set.pinned...)
	return slices.DeleteFunc(all, func(c *OpenCheckpoint) bool { return c == nil })
}

// Checkpoints lists the committed checkpoints whose state is kept on this disk: the newest, the
// one before it, and any that are pinned or lent.
func (s *Store) Checkpoints() []*OpenCheckpoint {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.checkpoints.complete()
}

// Newest returns the newest committed checkpoint, or nil if there is none.
func (s *Store) Newest() *OpenCheckpoint {
	newest, _ := s.newestAndTarget()
	return newest
}

func (s *Store) newestAndTarget() (newest, target *OpenCheckpoint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.checkpoints.newest, s.checkpoints.target
}

// Pin keeps a checkpoint's manifest, state and kept receipts, but not its whole segments, until a matching Unpin or
// the end of the process. It reports false if the store no longer keeps the checkpoint.
func (s *Store) Pin(c Checkpoint) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.checkpoints.find(c)
	if found != nil {
		s.checkpoints.pinned = append(s.checkpoints.pinned, found)
	}
	return found != nil
}

// Unpin undoes one Pin.
func (s *Store) Unpin(c Checkpoint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	set := &s.checkpoints
	if i := slices.IndexFunc(set.pinned, func(each *OpenCheckpoint) bool { return each.Checkpoint == c }); i >= 0 {
		unpinned := set.pinned[i]
		set.pinned = slices.Delete(set.pinned, i, i+1)
		set.needsGC = set.needsGC || !slices.Contains(set.complete(), unpinned)
	}
}

// Collect deletes every marker and blob that nothing needs. Flush does the same when it is due.
func (s *Store) Collect() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.collect()
}

// collect is a mark-and-sweep garbage collection. The caller holds s.writing. Markers are deleted
// first, so that no marker outlives its blobs.
func (s *Store) collect() error {
	s.mu.Lock()
	s.checkpoints.needsGC = false
	set := s.checkpoints
	roots := set.complete()
	s.mu.Unlock()

	var markers []checkpoint.Marker
	for _, c := range [...]*OpenCheckpoint{set.newest, set.previous, set.passedOver, set.target} {
		if c != nil {
			markers = append(markers, c.marker(c == set.target))
		}
	}
	if err := checkpoint.Sweep(s.fs, markers); err != nil {
		return err
	}
	if err := s.writeLease(set.lease); err != nil {
		return err
	}
	needed, released := s.neededSegments(&set)
	if err := s.forgetUnprovable(&set, released); err != nil {
		return err
	}
	s.blobs.MarkReleased(released...)
	for _, c := range [...]*OpenCheckpoint{set.passedOver, set.target} {
		if c != nil {
			roots = append(roots, c)
		}
	}
	for _, c := range slices.Concat(roots, set.unconfirmed) {
		for _, ref := range c.StateBlobs {
			needed[ref.Hash] = true
		}
		for _, each := range c.Contents.Thinned() { // the next checkpoint may merge the last few, before a peer has them
			if !set.released(each) {
				needed[each.Ref.Hash] = true
			}
		}
	}
	if err := s.deleteBlobs(needed); err != nil {
		return err
	}
	for _, ref := range released {
		needed[ref.Hash] = true // the mark is needed, in case the install is abandoned
	}
	s.blobs.ForgetMarks(func(hash blob.Hash) bool { return needed[hash] })
	s.forgetReleased(&set)
	return nil
}

// deleteBlobs deletes every blob that is neither needed nor in an unwritten checkpoint.
func (s *Store) deleteBlobs(needed map[blob.Hash]bool) error {
	s.writingState.Lock()
	defer s.writingState.Unlock()
	s.mu.Lock()
	tasks := slices.Clone(s.backlog.state)
	s.mu.Unlock()
	for _, t := range tasks {
		if t.checkpoint != nil {
			for _, each := range onDisk(t.checkpoint.expired) {
				needed[each.ref.Load().Hash] = true
			}
			for _, ref := range t.checkpoint.Manifest.State() {
				needed[ref.Hash] = true
			}
		}
	}
	return s.blobs.Collect(func(hash blob.Hash) bool { return needed[hash] })
}

// forgetReleased removes the released segments from the cache, and their ids from the index. The
// cache goes first, because Compact would index a cached segment again. The caller holds s.writing.
func (s *Store) forgetReleased(set *checkpointSet) {
	f := &s.flusher
	for len(f.cached) > 0 && set.released(f.cached[0].listing()) {
		f.cached[0].image.Store(nil)
		f.cached = f.cached[1:]
	}
	if index := s.Index(); index != nil && set.target != nil {
		index.DropBefore(uint64(min(set.releasedBefore, set.target.Contents.FirstID())))
	}
}

// neededSegments returns the segments of the newest checkpoint, all segments written or thinned since, and
// the segments of the install's target. It lists apart a segment that ReleaseBefore has released,
// if the target has expired it too. So a segment is deleted only when a manifest on this disk
// records its expiry.
func (s *Store) neededSegments(set *checkpointSet) (needed map[blob.Hash]bool, released []blob.Ref) {
	h := s.history.Load()
	needed = make(map[blob.Hash]bool, len(h.held))
	add := func(segments []checkpoint.Segment) {
		for _, each := range segments {
			if set.released(each) {
				released = append(released, each.Ref)
			} else {
				needed[each.Ref.Hash] = true
			}
		}
	}
	for _, c := range append([]*OpenCheckpoint{set.newest, set.passedOver, set.target}, set.unconfirmed...) {
		if c != nil {
			add(c.held)
		}
	}
	add(set.lease.keptSegments())
	add(listed(s.flusher.sinceCheckpoint))
	add(listed(h.held[:h.thinned]))
	if h.thinning != nil {
		for _, each := range h.thinning.outputs {
			needed[each.ref.Load().Hash] = true
		}
	}
	return needed, released
}
