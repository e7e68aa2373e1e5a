package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/archive/restore"
	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
)

// checkArchive prints how the archive compares with the disk, and refuses a salvage that would lose what the archive holds.
// It returns what the new log takes from the archive. A bucket may be lost with the disks, so one that cannot be read stops nothing.
func (v *salvageVerb) checkArchive(ctx context.Context, plan *salvage.Plan) (none salvage.News, _ error) {
	url := cmp.Or(v.Archive, plan.ArchiveURL)
	if url == "" {
		fmt.Println("This disk knows of no archive. If the cluster got one later, name it with --archive.")
		return none, nil
	}
	found, surplus, err := compareWithArchive(ctx, url, plan)
	if ctx.Err() != nil {
		return none, errInterrupted
	}
	if err := errors.Join(append(surplus.Lost, err)...); err != nil {
		fmt.Printf("Unchecked: the archive %s may hold more than this disk, and a restore would then lose less. It cannot be read: %v.\n", url, err)
	}
	if surplus.Writes {
		fmt.Printf("Lost: writes that this disk lacks, and that the archive holds. The archive reaches position %d.\n", found.End())
	}
	newest := plan.Old
	for _, u := range surplus.Later {
		fmt.Printf("Lost: %s.\n", describeLaterLog(u))
		newest = u.Log
	}
	if ahead := surplus.Writes || len(surplus.Later) > 0; ahead && !v.BehindArchive {
		return none, fmt.Errorf("the archive holds more than this disk: salvage a better survivor, or see `ledgerlog restore --from '%s' --log %v --to latest`; "+
			"to give those writes up, add --behind-archive", url, newest)
	}
	for _, name := range slices.Sorted(maps.Keys(surplus.Unordered.Cutoffs())) {
		fmt.Printf("Revoked: every certificate of %s, because this disk and the archive have different revocations of that name, in no known order.\n", name)
	}
	return surplus.News, nil
}

func compareWithArchive(ctx context.Context, url string, plan *salvage.Plan) (found archive.Inventory, surplus restore.Surplus, err error) {
	b, err := bucket.Open(url)
	if err != nil {
		return found, surplus, err
	}
	a := archive.Archive{Bucket: bucket.Steady(b), Log: plan.Old}
	if _, err := a.Origin(ctx); errors.Is(err, bucket.ErrMissing) { // an empty bucket may be the wrong one
		return found, surplus, err
	}
	if found, err = a.TakeInventory(ctx); err == nil {
		surplus, err = restore.FindSurplus(ctx, found, plan)
	}
	return found, surplus, err
}
