package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A permit is a one-time token that lets `init` found an empty ledger. `certs` leaves one beside a
// new authority. Blank replicas cannot tell a new cluster from a cluster that has lost everything, but
// the operator's machine can: there the permit is unspent only until the first founding.
//
// A permit expires, because some are never spent: a copy of the directory has one, and so
// does an authority that was made to replace a running cluster's.
type permit struct {
	Cluster string    `toml:"cluster" comment:"Lets 'ledgerlog init' found an empty ledger, once. Give this file to nobody."`
	Expires time.Time `toml:"expires"`
}

const (
	permitName     = "new-ledger.toml"
	permitLifetime = 24 * time.Hour
)

func (p permit) save(dir string) error {
	text, err := toml.Marshal(p)
	if err != nil {
		return err
	}
	disk, err := vfs.OS(dir)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomic(disk, permitName, text)
}

// spendPermit durably deletes a directory's permit, and returns it. It fails unless the permit is valid.
func spendPermit(dir string, now time.Time) (p permit, err error) {
	path := filepath.Join(dir, permitName)
	text, err := os.ReadFile(path)
	if dir == "" || errors.Is(err, fs.ErrNotExist) {
		return p, fmt.Errorf("there is no %s, which `ledgerlog certs` makes and the first init deletes", path)
	} else if err != nil {
		return p, err
	}
	disk, err := vfs.OS(dir)
	if err == nil {
		err = errors.Join(disk.Remove(permitName), disk.SyncDir("."))
	}
	if err != nil {
		return p, fmt.Errorf("%s is good for one init, and cannot be deleted: %w", path, err)
	}
	if err := toml.Unmarshal(text, &p); err != nil || p.Cluster == "" {
		return p, fmt.Errorf("%s was not as `ledgerlog certs` makes it", path)
	}
	if now.After(p.Expires) {
		return p, fmt.Errorf("%s expired at %s", path, p.Expires.Format(time.RFC3339))
	}
	return p, nil
}
