package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// ErrForked reports an intact descriptor that contradicts this log.
var ErrForked = errors.New("the archive holds another branch of this log, so a cold start has lost writes or a copy of the cluster is running: " +
	"keep this archive, and choose a new one with `ledgerlog set archive`")

// store is the one rule for writing. An object that a read found missing is created, a damaged one is replaced, and any other is left.
func (a Archive) store(ctx context.Context, name string, readErr error, body bucket.Body, size int64) error {
	switch {
	case errors.Is(readErr, bucket.ErrMissing):
		if err := a.Bucket.Create(ctx, name, body, size); !errors.Is(err, bucket.ErrExists) {
			return naming(name, err)
		}
		return nil // another writer came first
	case errors.Is(readErr, ErrDamaged):
		return naming(name, a.Bucket.Replace(ctx, name, body, size))
	}
	return readErr
}

// CheckBlob reads a whole blob, and verifies it.
func (a Archive) CheckBlob(ctx context.Context, ref blob.Ref) error {
	r, err := a.OpenBlob(ctx, ref)
	if err != nil {
		return err
	}
	defer r.Close()
	return r.verifyRest()
}

// CheckSegment reads a segment's descriptor and its whole blob, and verifies both. It signs a descriptor that only other branches have signed.
func (a Archive) CheckSegment(ctx context.Context, log *statemachine.Archive, own checkpoint.Segment) error {
	s, err := a.Segment(ctx, Range{own.First, own.End() - 1})
	if err != nil {
		return err
	} else if s.Blob != own.Ref {
		return naming(a.SegmentName(s.Range), ErrForked)
	}
	if err := a.countersign(ctx, s, log); err != nil {
		return err
	}
	return a.CheckBlob(ctx, own.Ref)
}

func (r *BlobReader) verifyRest() error {
	for {
		if _, err := r.NextChunk(); errors.Is(err, io.EOF) && r.next == r.ref.Chunks() {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// Upload copies a blob from a disk, unless the archive holds it intact. It does not read the new copy back.
func (a Archive) Upload(ctx context.Context, from *blob.Store, ref blob.Ref) error {
	body := io.NewSectionReader(&localObject{blobs: from, ref: ref}, 0, objectBytes(ref))
	return a.store(ctx, a.BlobName(ref), a.CheckBlob(ctx, ref), body, body.Size())
}

// A localObject reads a blob's object from a disk, and verifies each chunk on the way. It allows one caller at a time.
type localObject struct {
	blobs *blob.Store
	ref   blob.Ref
	piece []byte // the table or the chunk that was read last
	start int64  // the offset of that piece in the object
}

func (o *localObject) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		at := offset + int64(n)
		if at < o.start || at >= o.start+int64(len(o.piece)) {
			if err := o.load(at); err != nil {
				o.piece = nil
				return n, fmt.Errorf("this replica's own copy: %w", err)
			}
		}
		n += copy(p[n:], o.piece[at-o.start:])
	}
	return n, nil
}

// load reads the piece that has an offset.
func (o *localObject) load(offset int64) (err error) {
	tableBytes := int64(o.ref.TableBytes())
	if offset < tableBytes {
		o.start = 0
		o.piece, err = o.blobs.ReadTable(o.ref)
		return err
	}
	chunk := (offset - tableBytes) / int64(o.ref.ChunkBytes)
	o.start = tableBytes + chunk*int64(o.ref.ChunkBytes)
	o.piece, err = o.blobs.ReadChunk(o.ref, int(chunk))
	return err
}

// establish writes a descriptor unless an intact one has its name, and returns what it then reads under that name.
func establish[T any](ctx context.Context, a Archive, name string, fields T) (T, error) {
	found, err := readDescriptor[T](ctx, a, name)
	text := encodeDescriptor(name, fields)
	// No later batch may come back to this name, so a write that the bucket has damaged is made again at once.
	for attempt := 0; IsLost(err) && attempt < 3; attempt++ {
		if err = a.store(ctx, name, err, bytes.NewReader(text), int64(len(text))); err == nil {
			found, err = readDescriptor[T](ctx, a, name)
		}
	}
	return found, err
}

// publish is establish for a descriptor that every replica would write alike.
func publish[T any](ctx context.Context, a Archive, name string, fields T) error {
	found, err := establish(ctx, a, name, fields)
	if err == nil && !bytes.Equal(encodeDescriptor(name, found), encodeDescriptor(name, fields)) {
		err = naming(name, ErrForked)
	}
	return err
}

// Begin writes the archive's first object, unless it has one, and returns the one that it then has.
func (a Archive) Begin(ctx context.Context, origin Origin) (Origin, error) {
	return establish(ctx, a, a.originName(), origin)
}

// PublishSegments verifies the uploaded blobs of some consecutive segments, and writes their descriptors in order.
// It reads so many blobs side by side. Each descriptor gets those changes that came just before its segment.
func (a Archive) PublishSegments(ctx context.Context, log *statemachine.Archive, segments []checkpoint.Segment, streams int, changes ...statemachine.Terms) error {
	if len(segments) == 0 {
		return nil
	}
	published, err := a.Ranges(ctx, segments[0].First, len(segments))
	if err != nil {
		return err
	}
	previous, err := a.fingerprintThrough(segments[0].First - 1)
	if err != nil {
		return err
	}
	previous = cmp.Or(previous, log.AnchorIn(log.Progress.Mark))
	for listed := range slices.Chunk(segments, streams) {
		described, errs := make([]Segment, len(listed)), make([]error, len(listed))
		work.Parallel(streams, len(listed), func(_, i int) { described[i], errs[i] = a.describe(ctx, listed[i]) })
		if err := cmp.Or(errs...); err != nil {
			return err
		}
		for _, s := range described {
			s.Changes = statemachine.Timeline(changes).At(s.First - 1)
			if len(log.Signatures()) > 0 && previous.Last() == s.First-1 { // a log signs from cluster version 6 on
				s.Previous = previous
			}
			previous = s.Anchor()
			if err := a.publishSegment(ctx, log, s, published); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a Archive) publishSegment(ctx context.Context, log *statemachine.Archive, s Segment, published []Range) error {
	for _, other := range published {
		if other != s.Range && other.First <= s.Last && s.First <= other.Last {
			return naming(a.SegmentName(other), ErrForked)
		}
	}
	name := a.SegmentName(s.Range)
	s.Signatures = latestSignature(log)
	found, err := establish(ctx, a, name, s)
	if err != nil {
		return err
	}
	s.Signatures, s.Previous = found.Signatures, found.Previous // which depend on the writer
	if !bytes.Equal(encodeDescriptor(name, found), encodeDescriptor(name, s)) {
		return naming(name, ErrForked)
	}
	return a.countersign(ctx, s, log)
}

// PublishSnapshot writes a snapshot's descriptor. The caller must have verified all that the manifest lists.
func (a Archive) PublishSnapshot(ctx context.Context, ref blob.Ref, m *checkpoint.Manifest) error {
	s := snapshotOf(ref, m)
	return publish(ctx, a, a.SnapshotName(s.Moment), s)
}

// EndBatch records that the descriptors through a position are written, and that of a snapshot unless the entry is zero.
// Nothing else refers to a snapshot or to the newest segment, so only this object shows their loss.
func (a Archive) EndBatch(ctx context.Context, end Moment) error {
	return publish(ctx, a, a.momentName(batchesDir, end), end)
}

// RecordEnd is called before the log forgets how far its archive had come. Whatever the
// archive lacks through that position then counts as lost, and is never taken for a gap.
func (a Archive) RecordEnd(ctx context.Context, through order.Position) error {
	if through == 0 {
		return nil
	}
	return a.EndBatch(ctx, Moment{Position: through})
}

// PublishGap records that the positions between two others have expired, apart from any at the start that are archived.
// It first writes any gap that the archive's end only implies, since that end is about to move. lastTime is [Gap.LastTime].
func (a Archive) PublishGap(ctx context.Context, after, before order.Position, lastTime int64) error {
	found, err := a.TakeInventory(ctx)
	if err != nil {
		return err
	}
	for _, gap := range found.implied {
		if err := a.RecordGap(ctx, Gap{Range: gap}); err != nil {
			return err
		}
	}
	for _, r := range found.Segments {
		if r.First < before {
			after = max(after, r.Last)
		}
	}
	if after+1 >= before {
		return err
	}
	return a.RecordGap(ctx, Gap{Range: Range{after + 1, before - 1}, LastTime: lastTime})
}

const readme = "This is an archive of ledgerlog. `ledgerlog restore` reads it. Delete from it only with `ledgerlog archive prune`.\n"

// Probe checks that this process may write, read and list a bucket, and that the bucket refuses to create an object twice.
func Probe(ctx context.Context, b bucket.Bucket) error {
	var err error
	for attempt := 0; attempt < 2 && err == nil; attempt++ {
		err = b.Create(ctx, bucket.ReadmeName, bytes.NewReader([]byte(readme)), int64(len(readme)))
	}
	if !errors.Is(err, bucket.ErrExists) {
		return cmp.Or(err, errors.New("it overwrites an object in spite of If-None-Match: choose a service that has conditional writes"))
	}
	body, err := b.Read(ctx, bucket.ReadmeName, 0, 1)
	if err != nil {
		return err
	}
	_, err = Logs(ctx, b)
	return errors.Join(err, body.Close())
}
