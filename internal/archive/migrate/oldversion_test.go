package migrate

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/tarfs"
)

func openRelease(t *testing.T, release string) *Source {
	packed, err := tarfs.Read("../../../cmd/ledgerlog/testdata/releases/" + release + ".tar.gz")
	must(t, err)
	files, err := fs.Sub(packed, "d0")
	must(t, err)
	disk := memfs.New()
	must(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, disk.MkdirAll(name))
		}
		data, err := fs.ReadFile(files, name)
		return errors.Join(err, vfs.WriteFileAtomic(disk, name, data))
	}))
	source, err := OpenOldVersion(files, disk, mustLabel(t, disk))
	must(t, err)
	return source
}

func TestAnInterruptedMigrationOfAnOldVersionCanBeRepeated(t *testing.T) {
	source, random := openRelease(t, "21020fdc"), rand.New(rand.NewPCG(1, 1))
	migrate := func(disk vfs.FS) statemachine.Report {
		_, err := source.Run(t.Context(), disk, newOptions(2))
		must(t, err)
		must(t, datadir.CheckFinished(disk))
		report, err := statemachine.Verify(disk)
		must(t, err)
		return report
	}
	want := migrate(memfs.New())
	for calls := 0; ; calls += 1 + random.IntN(8) {
		disk := memfs.New()
		disk.FailAfter(calls, syscall.EIO)
		if _, err := source.Run(t.Context(), disk, newOptions(1)); err == nil {
			return
		}
		disk = disk.Crash(random)
		if _, err := datadir.Read(disk); err == nil && datadir.CheckFinished(disk) == nil {
			continue // only the last sync failed
		}
		if got := migrate(disk); len(got.Problems) > 0 || got.Position != 183 || got.Checkpoint.Manifest != want.Checkpoint.Manifest || got.Settings != want.Settings {
			t.Fatalf("after %d calls, got %+v\nwant %+v", calls, got, want)
		}
	}
}
