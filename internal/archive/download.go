package archive

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// Parallelism is how many requests an offline command has under way. One stream from S3 gives about 90 MB/s.
const Parallelism = 16

// sideBySide runs some pieces of work that wait for the bucket.
func sideBySide(pieces int, do func(piece int)) {
	var group errgroup.Group
	group.SetLimit(Parallelism)
	for i := range pieces {
		group.Go(func() error {
			do(i)
			return nil
		})
	}
	_ = group.Wait() // no piece fails
}

// Download copies a blob to a disk, unless the disk has it.
func (a Archive) Download(ctx context.Context, to *blob.Store, ref blob.Ref) error {
	if to.Has(ref) {
		return nil
	}
	r, err := a.OpenBlob(ctx, ref)
	if err != nil {
		return err
	}
	defer r.Close()
	d, err := to.Download(ref, r.Table)
	if err != nil {
		return err
	}
	defer d.Close()
	for i := range ref.Chunks() {
		_, length := ref.Chunk(i)
		if err := fill(r.buffer[:length], r.body); err != nil {
			return naming(r.name, err)
		}
		chunk, err := d.Verify(i, r.buffer[:length])
		if err != nil {
			return naming(r.name, ErrDamaged)
		}
		if err := d.Write(chunk); err != nil {
			return err
		}
	}
	return d.Commit()
}

// Load brings a snapshot's state into memory, by way of a scratch store whose other blobs it deletes.
func (a Archive) Load(ctx context.Context, scratch *blob.Store, m *checkpoint.Manifest) (*statemachine.Replay, error) {
	needed := map[blob.Hash]bool{}
	var group errgroup.Group
	group.SetLimit(Parallelism)
	for _, ref := range m.Loaded() {
		if !needed[ref.Hash] {
			needed[ref.Hash] = true
			group.Go(func() error { return a.StateAt(m.Base.Age).Download(ctx, scratch, ref) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := scratch.Collect(func(h blob.Hash) bool { return needed[h] }); err != nil {
		return nil, err
	}
	return statemachine.NewReplay(scratch, m)
}
