package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// Options say what the restored directory is to be.
type Options struct {
	Log   vsr.LogID // which must never have been used
	Slot  vsr.Slot
	Store statemachine.Options
	// Advanced is told, from any goroutine, of each further part of [Plan.Bytes] that is done.
	Advanced func(bytes int64)
}

// CheckSlot returns an error unless a slot could found the restored cluster.
func (p *Plan) CheckSlot(slot vsr.Slot) error {
	if slot >= vsr.MaxSlots || !p.Members.Has(slot) {
		return fmt.Errorf("replica %d is no member of the cluster: choose one of %v", slot, p.Members.Ints())
	}
	return nil
}

// Run fills an empty directory, whose lock the caller holds. No replica can start on the directory
// until Run has succeeded. If Run is interrupted, the next call keeps what has been downloaded.
func (p *Plan) Run(ctx context.Context, disk vfs.FS, o Options) error {
	if err := p.CheckSlot(o.Slot); err != nil {
		return err
	}
	if err := datadir.BeginRestore(disk); err != nil {
		return err
	}
	if err := p.placeSnapshot(ctx, disk, o); err != nil {
		return err
	}
	machine, err := statemachine.Open(disk, o.Store)
	if err != nil {
		return err
	}
	if err = p.rollForward(ctx, machine, o); err == nil {
		err = salvage.BeginLog(machine, o.Log, p.view, statemachine.Predecessor{Log: p.Log, Position: p.Target}, p.Present)
	}
	base := machine.State().Applied
	if err := errors.Join(err, machine.Close()); err != nil {
		return err
	}
	if err := salvage.ResetLog(disk, base, p.view); err != nil {
		return err
	}
	return datadir.EndRestore(disk, p.Cluster, o.Slot, base.Roster.Version)
}

// SnapshotBlobs lists all that a restore downloads for the snapshot that it starts from: the state, and then the history.
func SnapshotBlobs(in archive.Archive, m *checkpoint.Manifest) []archive.Blob {
	return slices.Concat(snapshotParts(in, m))
}

func snapshotParts(in archive.Archive, m *checkpoint.Manifest) (state, history []archive.Blob) {
	return in.State(m), in.Blobs(m.Held())
}

// placeSnapshot makes the snapshot the directory's only checkpoint, as yet without its segments. The checkpoint
// names the new log already, because the id index belongs to one log and should be built only once.
func (p *Plan) placeSnapshot(ctx context.Context, disk vfs.FS, o Options) error {
	blobs, err := blob.Open(disk)
	if err != nil {
		return err
	}
	defer blobs.Close()
	state, _ := snapshotParts(p.baseIn, p.base)
	if err := download(ctx, blobs, state, func(i int) { o.Advanced(state[i].Size) }); err != nil {
		return err
	}
	m := *p.base
	m.Base.Roster.Log = o.Log
	ref, err := blobs.Put(m.Encode(), blob.MaxChunkBytes)
	if err := errors.Join(err, disk.MkdirAll(checkpoint.Dir), checkpoint.Sweep(disk, nil)); err != nil {
		return err
	}
	return checkpoint.Mark(disk, checkpoint.Marker{Index: m.Base.Index, Manifest: ref})
}

// download fetches blobs side by side, beginning them in order, and reports the index of each that has arrived.
func download(ctx context.Context, to *blob.Store, refs []archive.Blob, arrived func(i int)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(archive.Parallelism)
	for i, ref := range refs {
		group.Go(func() error {
			err := ref.In.Download(ctx, to, ref.Ref)
			if err == nil {
				arrived(i)
			}
			return err
		})
	}
	return group.Wait()
}

// rollForward is a pipeline. It downloads segments, reads and redoes those after the snapshot, and indexes meanwhile.
func (p *Plan) rollForward(ctx context.Context, machine *statemachine.Machine, o Options) error {
	var refs []archive.Blob
	var redone []checkpoint.Segment
	for _, s := range p.redone { // the redo is sequential, so it starts first
		refs, redone = append(refs, archive.Blob{In: p.holderOf(s), Ref: s.Blob}), append(redone, s.Listing())
	}
	_, history := snapshotParts(p.baseIn, p.base)
	refs = append(refs, history...)
	arrived := make([]chan struct{}, len(refs))
	for i := range arrived {
		arrived[i] = make(chan struct{})
	}
	group, ctx := errgroup.WithContext(ctx)
	var unfinished atomic.Int64 // segments that are yet to be downloaded or redone
	unfinished.Store(int64(len(refs)))
	finish := func(bytes int64) {
		unfinished.Add(-1)
		o.Advanced(bytes)
	}
	group.Go(func() error {
		return download(ctx, machine.Storage().Blobs(), refs, func(i int) {
			close(arrived[i])
			if i >= len(p.redone) {
				finish(refs[i].Size)
			}
		})
	})
	contents := make(chan []byte)
	group.Go(func() error {
		return readAhead(ctx, machine.Storage().Blobs(), refs[:len(p.redone)], arrived, contents)
	})
	group.Go(func() error {
		for _, s := range redone {
			select {
			case data := <-contents:
				if err := machine.RollForward(s, bytes.NewReader(data), p.Target); err != nil {
					return fmt.Errorf("redo %s: %w", s.Ref.Path(), err)
				}
				finish(s.Size)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	group.Go(func() error { return index(ctx, machine, &unfinished) })
	if err := group.Wait(); err != nil {
		return err
	}
	return machine.RedoTerms(p.changes, slices.Concat(p.base.Held(), redone), p.closure)
}

// readAhead is double buffering. It sends each blob's contents, which are valid until the next are received.
func readAhead(ctx context.Context, blobs *blob.Store, refs []archive.Blob, arrived []chan struct{}, contents chan<- []byte) (err error) {
	var buffers [2][]byte
	for i, ref := range refs {
		select {
		case <-arrived[i]:
		case <-ctx.Done():
			return ctx.Err()
		}
		buffers[i%2], err = blobs.ReadInto(buffers[i%2], ref.Ref)
		if err != nil {
			return err
		}
		select {
		case contents <- buffers[i%2]:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// index indexes segments while others wait for their turn. A step that began later would outlast the last
// downloads, so the rest is left to the founder, which indexes while the other replicas copy.
func index(ctx context.Context, machine *statemachine.Machine, unfinished *atomic.Int64) error {
	for ctx.Err() == nil && (unfinished.Load() > 0 || machine.Thinning()) { // the next checkpoint may need the thinning
		wanted := unfinished.Load() > archive.Parallelism || machine.Thinning()
		if !wanted || !machine.State().CompactDue {
			time.Sleep(5 * time.Millisecond)
		} else if err := machine.Compact(); storage.IsFatal(err) {
			return err
		}
	}
	return ctx.Err()
}
