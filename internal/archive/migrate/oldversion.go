package migrate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// oldVersion is a directory in today's format, of a cluster version at which this build runs no cluster.
// Its migration is a salvage of a copy.
type oldVersion struct {
	files fs.FS
	plan  salvage.Plan
}

// copiedDirs are the subdirectories that a salvage reads.
var copiedDirs = []string{"wal", "checkpoints", "blobs", "index", "postings"}

// OpenOldVersion reads a directory's newest manifest and its log. files and disk must be the same directory.
func OpenOldVersion(files fs.FS, disk vfs.FS, label datadir.Label) (*Source, error) {
	if label.Version >= statemachine.OldestLiveVersion {
		return nil, fmt.Errorf("it has cluster version %d, and needs no migration", label.Version)
	}
	if err := datadir.CheckFinished(disk); err != nil {
		return nil, err
	}
	plan, err := salvage.Inspect(disk)
	if err != nil {
		return nil, err
	}
	// Such a directory may lack writes that it has acknowledged, so it must not count toward the quorum.
	if !plan.Log().HadHistory() || plan.LacksLog || plan.Stranded > 0 || len(plan.Problems) > 0 {
		return nil, errors.New("it is damaged or was being rebuilt; `ledgerlog inspect` has the details")
	}
	source := &Source{
		cluster: label.Cluster, slot: label.Slot, log: plan.End.Roster.Log, head: plan.End.Point,
		members: plan.Membership().Members | plan.Membership().Outgoing, converter: &oldVersion{files, plan},
	}
	return source, walkFiles(files, func(_ string, entry fs.DirEntry) error {
		info, err := entry.Info()
		if err == nil && !entry.IsDir() {
			source.bytes += info.Size()
		}
		return err
	})
}

// walkFiles visits the [copiedDirs] that exist, and all that is in them.
func walkFiles(files fs.FS, visit func(name string, entry fs.DirEntry) error) error {
	for _, dir := range copiedDirs {
		err := fs.WalkDir(files, dir, func(name string, entry fs.DirEntry, err error) error {
			if name == dir && errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if err != nil {
				return err
			}
			return visit(name, entry)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// discardCopy deletes what an interrupted migration has written. That may come from another source, or
// stand between two upgrades, where retention is lifted.
func discardCopy(disk vfs.FS) error {
	for _, dir := range copiedDirs {
		if err := disk.MkdirAll(dir); err != nil {
			return err
		}
		names, err := disk.List(dir)
		for _, name := range names {
			err = errors.Join(err, disk.Remove(path.Join(dir, name)))
		}
		if err := errors.Join(err, disk.SyncDir(dir)); err != nil {
			return err
		}
	}
	return nil
}

func (f *oldVersion) convert(ctx context.Context, s *Source, disk vfs.FS, o Options) (Result, error) {
	if !statemachine.ThisRelease().At(f.plan.End.Roster.Version).KeepsIDs && f.plan.End.Time > o.Now.UnixNano() {
		return Result{}, errAheadOfClock(time.Unix(0, f.plan.End.Time).Sub(o.Now))
	}
	if err := datadir.BeginMigration(disk); err != nil {
		return Result{}, err
	}
	if err := discardCopy(disk); err != nil {
		return Result{}, err
	}
	var copied int64
	err := walkFiles(f.files, func(name string, entry fs.DirEntry) error {
		if entry.IsDir() {
			return nil
		}
		data, err := fs.ReadFile(f.files, name)
		if err == nil {
			err = vfs.WriteFileAtomic(disk, name, data)
		}
		copied += int64(len(data))
		o.Progress("Copying history", copied, s.bytes)
		return errors.Join(err, ctx.Err())
	})
	if err != nil {
		return Result{}, err
	}
	salvaged, err := salvage.Run(disk, o.Log, o.Machine, salvage.News{})
	result := Result{Result: salvaged, Version: statemachine.OldestLiveVersion, Revocations: len(f.plan.Revoked.Cutoffs())}
	return result, err
}
