package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/storage/watermark"
)

func TestVerifyReportsDamageToTheLastWriteIfTheWatermarkNamesIt(t *testing.T) {
	dir := stoppedReplica(t)
	disk, err := vfs.OS(dir)
	must(t, err)
	log, err := wal.Inspect(disk, vsr.Base{})
	must(t, err)
	last := log.Disk.Tail[len(log.Disk.Tail)-1]
	parent, err := vfs.OS(filepath.Dir(dir))
	must(t, err)
	mark := watermark.Unread(parent, filepath.Base(server.DefaultWatermark(dir, "test", 0)), watermark.Owner{Cluster: "test"})
	must(t, mark.Store(vsr.Watermark{Log: vsr.LogID{1}, View: last.View, Stored: last.Point}))
	must(t, (&verifyVerb{Dir: dir}).Run(t.Context()))

	name := filesIn(t, dir, "wal/*.log")[0]
	data, err := os.ReadFile(name)
	must(t, err)
	data[bytes.LastIndex(data, last.Encoded())] ^= 1
	must(t, os.WriteFile(name, data, 0o644))
	if (&verifyVerb{Dir: dir}).Run(t.Context()) == nil {
		t.Error("verify passes a log that has lost a committed entry")
	}

	// A disk without history may be a blank one that is catching up, unless it has itself written the watermark.
	started, found, err := wal.Open(disk, vsr.Base{}, wal.Options{})
	must(t, err)
	must(t, started.Write(vsr.Write{HardState: wal.WithoutHistory(found.HardState)}))
	must(t, started.Close())
	must(t, (&verifyVerb{Dir: dir}).Run(t.Context()))
	recordWatermarked(t, disk)
	if (&verifyVerb{Dir: dir}).Run(t.Context()) == nil {
		t.Error("a start has hidden the loss")
	}
}

func TestVerifyFailsAnImageWhoseWatermarkHasMovedOnToAnotherLog(t *testing.T) {
	dir := stoppedReplica(t)
	parent, err := vfs.OS(filepath.Dir(dir))
	must(t, err)
	mark := watermark.Unread(parent, filepath.Base(server.DefaultWatermark(dir, "test", 0)), watermark.Owner{Cluster: "test"})
	must(t, mark.Store(vsr.Watermark{Log: vsr.LogID{2}, View: 16, Stored: vsr.Point{Index: 9, View: 16}}))
	must(t, (&verifyVerb{Dir: dir}).Run(t.Context())) // as just after a salvage or a restore

	disk, err := vfs.OS(dir)
	must(t, err)
	recordWatermarked(t, disk)
	if (&verifyVerb{Dir: dir}).Run(t.Context()) == nil {
		t.Error("verify passes a directory that a start refuses")
	}
}

// recordWatermarked notes in a hard state what a replica notes once it has stored its watermark.
func recordWatermarked(t *testing.T, disk vfs.FS) {
	log, found, err := wal.Open(disk, vsr.Base{}, wal.Options{})
	must(t, err)
	found.DataLog, found.Watermarked = vsr.LogID{1}, true
	must(t, log.Write(vsr.Write{HardState: found.HardState}))
	must(t, log.Close())
}
