package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A new snapshot may list a blob that only old snapshots have, as when balances return to earlier values. A pruning
// must not delete that blob. As in Dekker's algorithm, each side writes its intent and then reads the other's:
//
//   - A replica writes a claim, and then looks for a pruning. It gives way if that pruning may delete a blob that it needs.
//   - A pruning writes its cutoff, and then reads the claims. It spares their blobs.
//
// So at least one side sees the other. A pruning is over once the snapshots before its cutoff are gone.

// ErrPruning reports a snapshot that must wait for a pruning.
var ErrPruning = errors.New("the next snapshot needs an object that `ledgerlog archive prune` is deleting: if that command was interrupted, run it again")

// Claim keeps every pruning from deleting the blobs of a coming snapshot. The caller must verify those blobs afterwards.
func (a Archive) Claim(ctx context.Context, ref blob.Ref, m *checkpoint.Manifest) error {
	s := snapshotOf(ref, m)
	if err := publish(ctx, a, a.momentName(claimsDir, s.Moment), s); err != nil {
		return err
	}
	cutoffs, err := a.listMoments(ctx, cutoffsDir)
	if err != nil || len(cutoffs) == 0 {
		return err
	}
	cutoff := cutoffs[len(cutoffs)-1]
	snapshots, err := a.Moments(ctx)
	doomed := before(snapshots, cutoff)
	if err != nil || len(doomed) == 0 {
		return err
	}
	spared, err := a.listedBlobs(ctx, snapshotsDir, cutoff)
	if err != nil {
		return err
	}
	exposed := map[blob.Ref]bool{}
	for _, ref := range BlobsOf(m) {
		exposed[ref] = true
	}
	for _, ref := range spared {
		delete(exposed, ref)
	}
	for _, at := range doomed {
		refs, err := a.listedBlobs(ctx, snapshotsDir, at)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(refs, func(ref blob.Ref) bool { return exposed[ref] }) {
			return naming(a.momentName(cutoffsDir, cutoff), ErrPruning)
		}
	}
	return nil
}

// announceCutoff is a pruning's side. It returns the names of the blobs that are claimed from the cutoff on, and the earlier claims.
func (a Archive) announceCutoff(ctx context.Context, cutoff Moment) (claimed map[string]bool, outdated []Moment, _ error) {
	if err := publish(ctx, a, a.momentName(cutoffsDir, cutoff), cutoff); err != nil {
		return nil, nil, err
	}
	claims, err := a.listMoments(ctx, claimsDir)
	if err != nil {
		return nil, nil, err
	}
	claimed, outdated = map[string]bool{}, before(claims, cutoff)
	for _, at := range claims[len(outdated):] {
		refs, err := a.listedBlobs(ctx, claimsDir, at)
		if err != nil {
			return nil, nil, err
		}
		for _, ref := range refs {
			claimed[a.BlobName(ref)] = true
		}
	}
	return claimed, outdated, nil
}

// listedBlobs returns the blobs of a snapshot or a claim, or none if its descriptor or manifest is lost.
func (a Archive) listedBlobs(ctx context.Context, dir string, at Moment) ([]blob.Ref, error) {
	var m *checkpoint.Manifest
	s, err := readDescriptor[Snapshot](ctx, a, a.momentName(dir, at))
	if err == nil {
		m, err = a.Manifest(ctx, s)
	}
	if IsLost(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return BlobsOf(m), nil
}
