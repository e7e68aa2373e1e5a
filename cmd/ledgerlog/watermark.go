package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/storage/watermark"
)

// A watermarkFlag tells an offline command where a stopped replica's watermark is.
type watermarkFlag struct {
	Watermark string `placeholder:"FILE" help:"The replica's watermark, if it is started with --watermark. By default DIR.CLUSTER-SLOT.watermark."`
}

// shortfall describes the committed entries that a directory's watermark or stamp records and its log lacks. It returns "" if there
// are none. It prints a note if the default watermark is absent, and fails if a named one is.
func (f watermarkFlag) shortfall(ctx context.Context, dataDir string, label datadir.Label, log *vsr.Disk) (string, error) {
	data, err := vfs.ReadOnly(dataDir)
	if err != nil {
		return "", err
	}
	var inStamp string
	if overwritten, _ := wal.Overwritten(data); overwritten { // a stamp that cannot be read proves nothing
		return fmt.Sprintf("a backup has been written over %s, so the log may lack any commit since that backup", dataDir), nil
	}
	if stamped, _ := wal.Stamped(data); log.LacksCommitsOf(stamped) {
		inStamp = fmt.Sprintf("the log ends at entry %d, and lacks the committed entry %d that its stamp records", log.Head().Index, stamped.Stored.Index)
	}
	path := cmp.Or(f.Watermark, server.DefaultWatermark(dataDir, label.Cluster, label.Slot))
	parent, err := vfs.ReadOnly(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	mark, err := readUntilInterrupted(ctx, parent, func(parent vfs.FS) (*vsr.Watermark, error) {
		_, mark, err := watermark.Open(parent, filepath.Base(path), watermark.Owner{Cluster: label.Cluster, Slot: label.Slot})
		return mark, err
	})
	switch {
	case err != nil:
		return "", err
	case mark == nil && f.Watermark != "":
		return "", fmt.Errorf("the watermark %s is missing, unreadable or corrupt: check the path, or leave out --watermark", path)
	case mark == nil:
		fmt.Printf("note        no watermark can be read at %s, so an old image would pass: name the replica's with --watermark\n", path)
	case log.Superseded(mark):
		return fmt.Sprintf("the directory lacks log %v, which %s records", mark.Log, path), nil
	case log.LacksCommitsOf(*mark):
		return fmt.Sprintf("the log ends at entry %d, and lacks the committed entry %d that %s records", log.Head().Index, mark.Stored.Index, path), nil
	}
	return inStamp, nil
}
