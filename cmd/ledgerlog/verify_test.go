package main

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

func TestVerifyFailsADirectoryThatLacksItsLogAndItsCheckpoints(t *testing.T) {
	dir := stoppedReplica(t)
	for _, lost := range []string{"wal", "checkpoints"} {
		must(t, os.RemoveAll(filesIn(t, dir, lost)[0]))
	}
	if blobs := filesIn(t, dir, "blobs/*"); (&verifyVerb{Dir: dir}).Run(t.Context()) == nil {
		t.Errorf("verify passes, although %d blobs show that the directory had history", len(blobs))
	}
}

func TestVerifyCreatesNoDirectory(t *testing.T) {
	dir := stoppedReplica(t)
	blobs := filepath.Join(dir, "blobs")
	must(t, os.RemoveAll(blobs))
	verdict := (&verifyVerb{Dir: dir}).Run(t.Context())
	if _, err := os.Stat(blobs); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("verify has created blobs/, and says %v", verdict)
	}
}

// tearLastWrite appends three entries in one write, and then undoes that write's first block, as a power cut may.
func tearLastWrite(t *testing.T, dir string) {
	disk, err := vfs.OS(dir)
	must(t, err)
	log, found, err := wal.Open(disk, vsr.Base{}, wal.Options{FileBytes: 1 << 20}) // each start begins a new file
	must(t, err)
	var entries []*vsr.Entry
	for head := found.Head(); len(entries) < 4; head = entries[len(entries)-1].Point {
		next := vsr.Entry{Point: vsr.Point{Index: head.Index + 1, View: head.View}, Parent: head.Hash, Kind: vsr.KindNoop, Commit: found.Head().Index}
		entries = append(entries, next.Seal(make([]byte, vfs.BlockSize)))
	}
	must(t, log.Write(vsr.Write{HardState: found.HardState, Entries: entries[:1]}))
	name := filesIn(t, dir, "wal/*.log")[1]
	before, err := os.ReadFile(name)
	must(t, err)
	must(t, errors.Join(log.Write(vsr.Write{HardState: found.HardState, Entries: entries[1:]}), log.Close()))
	after, err := os.ReadFile(name)
	must(t, err)
	before = append(before, make([]byte, len(after)-len(before))...)
	changed := 0
	for before[changed] == after[changed] {
		changed++
	}
	block := changed - changed%vfs.BlockSize
	copy(after[block:][:vfs.BlockSize], before[block:])
	must(t, os.WriteFile(name, after, 0o644))
}

func TestVerifyPassesADirectoryWhoseLastWriteWasTorn(t *testing.T) {
	dir := stoppedReplica(t)
	tearLastWrite(t, dir)
	must(t, (&verifyVerb{Dir: dir}).Run(t.Context()))
}

// recoverLog opens a directory's log as a start does.
func recoverLog(t *testing.T, dir string) (found vsr.Disk, forgot bool) {
	disk, err := vfs.OS(dir)
	must(t, err)
	log, found, err := wal.Open(disk, vsr.Base{}, wal.Options{})
	must(t, err)
	must(t, log.Close())
	return found, log.Forgot()
}

func TestOfflineToolsReportALostEndOfTheLogBeforeAndAfterAStart(t *testing.T) {
	dir := stoppedReplica(t)
	found, _ := recoverLog(t, dir) // proves that the last write was synced
	name := filesIn(t, dir, "wal/*.log")[0]
	data, err := os.ReadFile(name)
	must(t, err)
	data[bytes.LastIndex(data, found.Tail[len(found.Tail)-1].Encoded())] ^= 1
	must(t, os.WriteFile(name, data, 0o644))

	for starts := range 3 {
		if (&verifyVerb{Dir: dir}).Run(t.Context()) == nil {
			t.Errorf("after %d starts, verify passes", starts)
		}
		plan := salvageOf(dir)
		plan.AcceptDataLoss = false
		if err := plan.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "--from-checkpoint") {
			t.Errorf("after %d starts, salvage says %v", starts, err)
		}
		if _, forgot := recoverLog(t, dir); forgot != (starts == 0) {
			t.Fatalf("start %d finds a loss: %t", starts+1, forgot)
		}
	}
	lastResort := salvageOf(dir)
	lastResort.FromCheckpoint = true
	must(t, lastResort.Run(t.Context()))
	must(t, (&verifyVerb{Dir: dir}).Run(t.Context()))
}

func TestVerifyFailsADirectoryOnWhichNoReplicaMayStart(t *testing.T) {
	dir := stoppedReplica(t)
	disk, err := vfs.OS(dir)
	must(t, err)
	must(t, datadir.BeginSalvage(disk))
	if (&verifyVerb{Dir: dir}).Run(t.Context()) == nil {
		t.Error("verify passes a directory whose salvage was interrupted")
	}
}

func TestVerifyFailsADirectoryOfWhoseLedgerNothingCanBeRead(t *testing.T) {
	young := stoppedReplica(t) // as before its first checkpoint
	disk, err := vfs.OS(young)
	must(t, err)
	must(t, datadir.RaiseVersion(disk, "test", 0, 5))
	for _, lost := range []string{"wal", "checkpoints", "blobs"} {
		must(t, os.RemoveAll(filepath.Join(young, lost)))
	}
	if (&verifyVerb{Dir: young}).Run(t.Context()) == nil {
		t.Error("verify passes without a log, although the label shows that there was one")
	}

	restored := stoppedReplica(t) // its log has no entries
	for _, lost := range []string{"wal", "checkpoints"} {
		must(t, os.RemoveAll(filepath.Join(restored, lost)))
	}
	recoverLog(t, restored)
	if (&verifyVerb{Dir: restored}).Run(t.Context()) == nil {
		t.Error("verify passes, although nothing explains the blobs")
	}
}
