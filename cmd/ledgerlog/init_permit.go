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
// A permit holds its file's birth time, so a copy or a backup of the file is worthless. It also
// expires, because nothing spends the permit of an authority that replaces a running cluster's.
type permit struct {
	Cluster string    `toml:"cluster" comment:"Lets 'ledgerlog init' found an empty ledger, once. Give this file to nobody."`
	Expires time.Time `toml:"expires"`
	Born    int64     `toml:"born"` // see [vfs.Identity]
}

const (
	permitName     = "new-ledger.toml"
	permitLifetime = 24 * time.Hour
)

// issue writes a permit to a new file. A crash may leave an invalid one.
func (p permit) issue(dir string) error {
	disk, err := vfs.OS(dir)
	if err != nil {
		return err
	}
	file, err := disk.Create(permitName, vfs.Cached)
	if err != nil {
		return err
	}
	id, idErr := disk.Identify(permitName)
	p.Born = id.Born
	text, textErr := toml.Marshal(p)
	_, err = file.WriteAt(text, 0)
	return errors.Join(idErr, textErr, err, file.Close())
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
	if err != nil {
		return p, err
	}
	id, err := disk.Identify(permitName)
	if err := errors.Join(err, disk.Remove(permitName), disk.SyncDir(".")); err != nil {
		return p, fmt.Errorf("%s is good for one init, and cannot be deleted: %w", path, err)
	}
	if err := toml.Unmarshal(text, &p); err != nil || p.Cluster == "" {
		return p, fmt.Errorf("%s was not as `ledgerlog certs` makes it", path)
	}
	if now.After(p.Expires) {
		return p, fmt.Errorf("%s expired at %s", path, p.Expires.Format(time.RFC3339))
	}
	if id.Born != p.Born {
		return p, fmt.Errorf("%s was a copy of the file that `ledgerlog certs` made", path)
	}
	return p, nil
}
