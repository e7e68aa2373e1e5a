package main

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"

	"github.com/ledgerlog/ledgerlog/internal/server"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

type setAsideVerb struct {
	Dir string `required:"" type:"existingdir" help:"The data directory of a stopped replica that holds the branch which should not go on."`
}

func (v *setAsideVerb) Run() error {
	dir, err := openStopped(v.Dir, vfs.OS)
	if err != nil {
		return err
	}
	defer dir.lock.Close()
	if err := checkOwner(v.Dir, os.Geteuid()); err != nil {
		return err
	}
	kept, err := datadir.SetAside(dir.disk, "an operator has chosen another branch of the log")
	if err != nil {
		return fmt.Errorf("set aside the data in %s: %w; run the command again, or start the replica, which finishes the move", v.Dir, adviseMove(err))
	}
	fmt.Printf("The data of replica %d is now in %s. Nothing was deleted: keep it until its payments have been reconciled.\n", dir.label.Slot, filepath.Join(v.Dir, kept))
	watermark := server.DefaultWatermark(v.Dir, dir.label.Cluster, dir.label.Slot)
	if err := moveInto(dir.disk, kept, watermark); err != nil {
		return fmt.Errorf("%w; move %s there yourself, and then start the replica", err, watermark)
	}
	fmt.Println("If the replica is started with --watermark, move that file there too. Then start the replica, which rebuilds from its peers.")
	return nil
}

// moveInto moves a small file, if it exists, to a directory that may be on another device.
func moveInto(disk vfs.FS, dir, file string) error {
	data, err := os.ReadFile(file)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := vfs.WriteFileAtomic(disk, path.Join(dir, filepath.Base(file)), data); err != nil {
		return err
	}
	return os.Remove(file)
}
