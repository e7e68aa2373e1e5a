package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/storage/watermark"
)

func TestAMoveToAPlaceWithoutAWatermarkSucceedsAndHidesNoOldImage(t *testing.T) {
	for name, lead := range map[string]vsr.Point{"current": {}, "lacks an entry": {Index: 1}, "lacks a view": {View: 16}} {
		dir, to := stoppedReplica(t), filepath.Join(t.TempDir(), "new")
		disk, err := vfs.OS(dir)
		must(t, err)
		log, err := wal.Inspect(disk, vsr.Base{})
		must(t, err)
		parent, err := vfs.OS(filepath.Dir(dir))
		must(t, err)
		head := log.Disk.Head()
		head.Index += lead.Index
		mark := watermark.Unread(parent, filepath.Base(server.DefaultWatermark(dir, "test", 0)), watermark.Owner{Cluster: "test"})
		must(t, mark.Store(vsr.Watermark{Log: vsr.LogID{1}, View: log.Disk.View + lead.View, Stored: head}))
		must(t, os.MkdirAll(filepath.Join(server.DefaultWatermark(to, "test", 0), "even root cannot write over this"), 0o700))

		must(t, (&moveVerb{Dir: dir, To: to}).Run(t.Context()))
		moved, err := vfs.OS(to)
		must(t, err)
		log, err = wal.Inspect(moved, vsr.Base{})
		must(t, err)
		if log.Disk.EverSeated != (lead == vsr.Point{}) {
			t.Errorf("%s: the new directory has %+v", name, log.Disk.HardState)
		}
	}
}
