//go:build linux

package lab

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/lab/generated"
)

const generatedTestBytes = 8 << 20

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// generateSmall returns a data directory with a generated history.
func generateSmall(t *testing.T, accounts uint64, memoBytes int) (string, *generated.History) {
	dir, openings := filepath.Join(t.TempDir(), "data"), preloadSpec{
		Shape: recording.Shape{Accounts: accounts, Zipf: 1.1, RandomIDs: 0.3, CounterIDs: 0.3, Sessions: 7, MemoBytes: 5},
		Slots: 3, Settings: statemachine.Settings{SegmentBytes: 1 << 20, CheckpointBytes: 1 << 30, ChunkBytes: 1 << 16},
	}
	must(openings.make(t.Context(), dir))
	return dir, must(generated.Build(t.Context(), dir, generated.Options{Shape: openings.Shape, MemoBytes: memoBytes, Bytes: generatedTestBytes}))
}

func mount(t *testing.T, dir string, history *generated.History) vfs.FS {
	catalog := filepath.Join(t.TempDir(), "catalog")
	if err := (generated.Catalog{History: history}).Save(catalog); err != nil {
		t.Fatal(err)
	}
	disk := must(generated.Mount(must(vfs.OS(dir)), dir, catalog))
	t.Cleanup(func() { _ = disk.Close() })
	return disk
}

// Verify executes all history again, and compares every hash, outcome and balance.
func TestAGeneratedHistoryIsWhatExecutionGives(t *testing.T) {
	// The numbers of accounts lie around those at which an ordinal takes another byte.
	for accounts, memoBytes := range map[uint64]int{recording.MinFillerAccounts: 0, 255: 1024, 256: 32, 32_767: 200, 40_001: 1024} {
		dir, history := generateSmall(t, accounts, memoBytes)
		report := must(statemachine.Verify(mount(t, dir, history)))
		filler := history.Shape.Filler
		if len(report.Problems) > 0 || !report.Replayed || uint64(report.Records) != filler.First+filler.Count {
			t.Errorf("%d accounts: replayed is %t after %d records, with the problems %q", accounts, report.Replayed, report.Records, report.Problems)
		}
		if stored := diskBytes(filepath.Join(dir, "blobs")); report.RetainedBytes < generatedTestBytes || stored > generatedTestBytes/2 {
			t.Errorf("%d accounts: %d bytes of history take %d of the disk", accounts, report.RetainedBytes, stored)
		}
	}
}

func TestAReplicaReadsOnlyTheGeneratedChunksThatItWasSent(t *testing.T) {
	dir, history := generateSmall(t, 100, 1024)
	ref, blank := history.Segments[1].Ref, filepath.Join(t.TempDir(), "blank")
	donor := must(blob.Open(mount(t, dir, history)))
	defer donor.Close()
	table := must(donor.ReadTable(ref))
	send := func(download *blob.Download, chunks ...int) {
		for _, i := range chunks {
			if err := download.Write(must(download.Verify(i, must(donor.ReadChunk(ref, i))))); err != nil {
				t.Fatal(err)
			}
		}
	}

	download := must(must(blob.Open(mount(t, blank, history))).Download(ref, table))
	withheld := []int{3, ref.Chunks() - 1}
	send(download, slices.DeleteFunc(download.Missing(), func(i int) bool { return slices.Contains(withheld, i) })...)
	download.Close()

	restarted := mount(t, blank, history)
	partial := must(restarted.Open(ref.Path()+".part", vfs.Direct))
	defer partial.Close()
	if _, err := partial.WriteAt(must(donor.ReadChunk(ref, 2)), 3*int64(ref.ChunkBytes)); err == nil {
		t.Error("a chunk was accepted in the place of another")
	}
	receiver := must(blob.Open(restarted))
	defer receiver.Close()
	download = must(receiver.Download(ref, table))
	if missing := download.Missing(); !slices.Equal(missing, withheld) {
		t.Fatalf("the chunks %v are missing, but %v were withheld", missing, withheld)
	}
	send(download, withheld...)
	if err := download.Commit(); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(must(receiver.ReadAll(ref)), must(donor.ReadAll(ref))) || receiver.Has(history.Segments[0].Ref) {
		t.Error("the receiver does not hold exactly the segment that it was sent")
	}
}
