package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/server"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/move"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/storage/watermark"
)

type moveVerb struct {
	Dir string `arg:"" type:"existingdir" help:"The data directory of a stopped replica. It is retired, and nothing in it is deleted."`
	To  string `required:"" type:"path" placeholder:"DIR" help:"The new data directory, which must be empty or absent."`
}

func (v *moveVerb) Run(ctx context.Context) error {
	if within, err := filepath.Rel(resolve(v.Dir), resolve(v.To)); err == nil && filepath.IsLocal(within) {
		return fmt.Errorf("%s is within %s: name a directory outside it", v.To, v.Dir)
	}
	from, err := openStopped(v.Dir, vfs.OS)
	if err != nil {
		return err
	}
	defer from.lock.Close()
	if err := checkOwner(v.Dir, os.Geteuid()); err != nil {
		return err
	}
	to, lock, err := lockStopped(v.To, vfs.OS)
	if err != nil {
		return err
	}
	defer lock.Close()

	m := move.Move{From: from.disk, To: to, FromPath: v.Dir, ToPath: v.To, Attempt: rand.Uint64()}
	if err := m.Prepare(ctx); errors.Is(err, move.ErrDone) {
		fmt.Printf("The data of replica %d has already been moved to %s.\n", from.label.Slot, v.To)
		return nil
	} else if ctx.Err() != nil {
		return errors.New("interrupted: run the same command again")
	} else if err != nil {
		return fmt.Errorf("move %s to %s: %w", v.Dir, v.To, err)
	}
	if err := v.carryWatermark(ctx, from.label, to); err != nil {
		return fmt.Errorf("copy the watermark: %w; run the same command again", err)
	}
	if err := m.Commit(); err != nil {
		return fmt.Errorf("retire %s: %w; run the same command again", v.Dir, err)
	}
	fmt.Printf("The data of replica %d is now in %s. Start the replica there, and delete %s once it votes.\n", from.label.Slot, v.To, v.Dir)
	if blocks := from.repairs.Counts().UnreadableBlocks; blocks > 0 {
		fmt.Printf("The old disk could not read %d blocks. The replica will repair those from its peers.\n", blocks)
	}
	if copied, err := wal.IsCopy(to); err == nil && copied {
		fmt.Println("The old directory was a copy or an old image, so the new one counts as blank too until it has caught up.")
	}
	return nil
}

// carryWatermark puts the default watermark beside the new directory, so that a move hides no old image.
// A watermark that is there already is kept, unless it is behind.
func (v *moveVerb) carryWatermark(ctx context.Context, label datadir.Label, to vfs.FS) error {
	owner := watermark.Owner{Cluster: label.Cluster, Slot: label.Slot}
	old, next := server.DefaultWatermark(v.Dir, label.Cluster, label.Slot), server.DefaultWatermark(v.To, label.Cluster, label.Slot)
	oldParent, oldErr := vfs.ReadOnly(filepath.Dir(old))
	nextParent, nextErr := vfs.OS(filepath.Dir(next))
	if err := errors.Join(oldErr, nextErr); err != nil {
		return err
	}
	_, mark, err := watermark.Open(oldParent, filepath.Base(old), owner)
	if mark == nil || err != nil {
		return err
	}
	file, found, err := watermark.Open(nextParent, filepath.Base(next), owner)
	if err != nil || found != nil && found.Log == mark.Log && found.Stored.Beats(mark.Stored) {
		return err
	}
	if err := file.Store(*mark); err != nil {
		// A replica runs without a watermark that it cannot write, as beside a mount point. So this is the last chance to compare.
		fmt.Printf("No watermark can be kept beside the new directory: %v. Start the replica with --watermark, or mount the new disk at the old path.\n", err)
		return v.retireIfBehind(ctx, label, to, mark.View)
	}
	return nil
}

// retireIfBehind makes the new directory count as a copy if it falls short of the old directory's watermark, which has the given view.
func (v *moveVerb) retireIfBehind(ctx context.Context, label datadir.Label, to vfs.FS, view vsr.View) error {
	stored, err := statemachine.Inspect(to)
	if err != nil {
		return err
	}
	log, err := wal.Inspect(to, stored.Checkpoint.Base)
	if err != nil {
		return err
	}
	if shortfall, err := (watermarkFlag{}).shortfall(ctx, v.Dir, label, &log.Disk); err != nil || shortfall == "" && log.Disk.View >= view {
		return err
	}
	return wal.Retire(to)
}

// adviseMove adds the way on to the error of an offline command that has run out of space.
func adviseMove(err error) error {
	if !vfs.IsNoSpace(err) {
		return err
	}
	return fmt.Errorf("%w (free some space first, or take the directory to a larger disk with `ledgerlog move`)", err)
}

// resolve follows the symbolic links in as much of an absolute path as exists.
func resolve(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolve(parent), filepath.Base(path))
	}
	return path
}
