package move

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

var errCrash = errors.New("the power has failed")

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// runReplica stores a hard state with history, and a file.
func runReplica(t *testing.T, disk *memfs.FS, view vsr.View, blob []byte) {
	log, _, err := wal.Open(disk, vsr.Base{}, wal.Options{})
	check(t, err)
	check(t, errors.Join(log.Write(vsr.Write{HardState: vsr.HardState{View: view, EverSeated: true}}), log.Close()))
	check(t, errors.Join(datadir.RaiseVersion(disk, "test", 0, 6), disk.MkdirAll("blobs"), vfs.WriteFileAtomic(disk, "blobs/one", blob)))
}

func original(t *testing.T) *memfs.FS {
	disk := memfs.New()
	runReplica(t, disk, 1, []byte("first"))
	return disk
}

func run(t *testing.T, from, to *memfs.FS, attempt uint64) error {
	m := Move{From: from, To: to, FromPath: "old", ToPath: "new", Attempt: attempt}
	if err := m.Prepare(t.Context()); err != nil {
		return err
	}
	return m.Commit()
}

func stateOf(t *testing.T, disk *memfs.FS) vsr.HardState {
	report, err := wal.Inspect(disk, vsr.Base{})
	check(t, err)
	return report.Disk.HardState
}

func startsWithHistory(t *testing.T, disk *memfs.FS) bool {
	return datadir.CheckFinished(disk) == nil && stateOf(t, disk).EverSeated
}

func requireMoved(t *testing.T, from, to *memfs.FS, view vsr.View, blob []byte) {
	t.Helper()
	rng := rand.New(rand.NewPCG(2, 0))
	from, to = from.Crash(rng), to.Crash(rng)
	found, err := vfs.ReadFile(to, "blobs/one")
	check(t, err)
	if !startsWithHistory(t, to) || stateOf(t, to).View != view || !bytes.Equal(found, blob) {
		t.Fatalf("the new directory has %+v and %d bytes: %v", stateOf(t, to), len(found), datadir.CheckFinished(to))
	}
	if stateOf(t, from).EverSeated || !errors.Is(datadir.CheckFinished(from), datadir.ErrMoved) {
		t.Fatal("the original has not been retired")
	}
}

// eachCut cuts the power at each call to either disk, and shows some of the pairs of disks that each cut could leave.
// The original's disk has room, or has no byte free, or no inode.
func eachCut(t *testing.T, examine func(from, to *memfs.FS)) {
	roomy, noBytes, noInodes := original(t), original(t), original(t)
	noBytes.SetCapacity(noBytes.Bytes())
	noInodes.LeaveInodes(0)
	for _, first := range []*memfs.FS{roomy, noBytes, noInodes} {
		eachCutOf(t, first, examine)
	}
}

func eachCutOf(t *testing.T, first *memfs.FS, examine func(from, to *memfs.FS)) {
	rng := rand.New(rand.NewPCG(1, 0))
	for side := range 2 {
		for calls, err := 0, errCrash; errors.Is(err, errCrash); calls++ {
			disks := [2]*memfs.FS{first.Clone(), memfs.New()}
			disks[side].FailAfter(calls, errCrash)
			err = run(t, disks[0], disks[1], 1)
			examine(disks[0].Clone(), disks[1].Clone())
			for range 4 {
				examine(disks[0].Crash(rng), disks[1].Crash(rng))
			}
		}
	}
}

func TestAnInterruptedMoveLeavesAtMostOneOriginalAndCanBeFinished(t *testing.T) {
	eachCut(t, func(from, to *memfs.FS) {
		view, blob := vsr.View(1), []byte("first")
		if startsWithHistory(t, from) {
			if startsWithHistory(t, to) {
				t.Fatal("both directories have history")
			}
			view, blob = 2, []byte("2nd")
			from.SetCapacity(0)
			from.LeaveInodes(100)
			runReplica(t, from, view, blob)
		}
		if err := run(t, from, to, 2); !errors.Is(err, ErrDone) {
			check(t, err)
		}
		requireMoved(t, from, to, view, blob)
	})
}

func TestNoInterruptionLetsADirectoryBeMovedToTwoPlaces(t *testing.T) {
	eachCut(t, func(from, first *memfs.FS) {
		second := memfs.New()
		_, _ = run(t, from, second, 2), run(t, from, first, 3)
		if startsWithHistory(t, first) == startsWithHistory(t, second) {
			t.Fatalf("both or neither have history: %v, %v", datadir.CheckFinished(first), datadir.CheckFinished(second))
		}
	})
}

func TestAFileOfSeveralPiecesIsMovedWhole(t *testing.T) {
	for _, size := range []int{0, copyBytes, copyBytes + 1} {
		from, to, blob := memfs.New(), memfs.New(), make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(blob)
		runReplica(t, from, 1, blob)
		check(t, run(t, from, to, 1))
		requireMoved(t, from, to, 1, blob)
	}
}

func TestAMoveGivesACopyNoHistory(t *testing.T) {
	to := memfs.New()
	check(t, run(t, original(t).Copy(), to, 1))
	if state := stateOf(t, to); state.EverSeated || !state.Copied {
		t.Errorf("the moved copy has %+v", state)
	}
}

func TestAMoveOverwritesNothing(t *testing.T) {
	from, to := original(t), original(t)
	if err := run(t, from, to, 1); !errors.Is(err, errNotEmpty) || !startsWithHistory(t, from) || !startsWithHistory(t, to) {
		t.Errorf("the move gave %v, or has changed a directory", err)
	}
}

func TestAMoveTakesAReplicaOffADiskThatIsCompletelyFull(t *testing.T) {
	for _, damaged := range []string{"", "LABEL", "LABEL.copy"} {
		from, to := original(t), memfs.New()
		if damaged != "" {
			check(t, from.Overwrite(damaged, make([]byte, 100)))
		}
		from.SetCapacity(from.Bytes())
		check(t, run(t, from, to, 1))
		requireMoved(t, from, to, 1, []byte("first"))
		if _, err := datadir.Read(from); err != nil {
			t.Errorf("with %q damaged, the original is left without a label: %v", damaged, err)
		}
	}
}

func TestASalvageThatRanOutOfSpaceGoesOnInTheNewDirectory(t *testing.T) {
	from, to := original(t), memfs.New()
	check(t, datadir.BeginSalvage(from))
	from.SetCapacity(from.Bytes())
	check(t, run(t, from, to, 1))
	if err := datadir.CheckFinished(to); !errors.Is(err, datadir.ErrSalvaging) || errors.Is(err, datadir.ErrMoving) {
		t.Errorf("a start on the new directory gives %v", err)
	}
}
