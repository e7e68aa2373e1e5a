package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
)

type setAsideVerb struct {
	Dir string `required:"" type:"existingdir" help:"The data directory of a stopped replica that holds the branch which should not go on."`
}

func (v *setAsideVerb) Run() error {
	dir, err := openStopped(v.Dir)
	if err != nil {
		return err
	}
	defer dir.lock.Close()
	if err := checkOwner(v.Dir, os.Geteuid()); err != nil {
		return err
	}
	kept, err := datadir.SetAside(dir.disk, "an operator has chosen another branch of the log")
	if err != nil {
		return fmt.Errorf("set aside the data in %s: %w; run the command again, or start the replica, which finishes the move", v.Dir, err)
	}
	fmt.Printf("The data of replica %d is now in %s. Nothing was deleted: keep it until its payments have been reconciled.\n", dir.label.Slot, filepath.Join(v.Dir, kept))
	fmt.Println("If the replica keeps a watermark, move that file there too. Then start the replica, which rebuilds from its peers.")
	return nil
}
