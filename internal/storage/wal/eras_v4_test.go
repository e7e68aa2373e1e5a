package wal

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

func TestTheStartsOfOlderErasNeverStopTheHardState(t *testing.T) {
	const perBlock = vfs.BlockSize / eraRecordBytes
	eras := func(count int) vsr.OlderEras { return vsr.OlderEras(strings.Repeat("e", count*vsr.EraStartBytes)) }
	disk := memfs.New()
	check(t, disk.MkdirAll(dir))
	var view vsr.View
	store := func(count int) {
		t.Helper()
		view++
		c, err := readControl(disk)
		check(t, err)
		check(t, c.ensureTwoCopies(disk, controlState{hardState: vsr.HardState{View: view, OlderEras: eras(count)}}))
		check(t, c.close())
	}
	expect := func(after string, count int, damaged bool) {
		t.Helper()
		c, err := readControl(disk)
		check(t, err)
		if got := c.state.hardState; got.View != view || got.OlderEras != eras(count) || c.eras.damaged != damaged {
			t.Errorf("after %s: view %d, %d starts, damaged %t", after, got.View, len(got.OlderEras)/vsr.EraStartBytes, c.eras.damaged)
		}
		check(t, c.close())
	}

	store(perBlock + 2)
	expect("a store", perBlock+2, false)
	disk.MakeUnreadable(controlName, erasAt)
	expect("the loss of a block", 2, true)
	store(2)
	expect("a repair", 2, false)
	disk.SetCapacity(disk.Bytes())
	store(3 * perBlock)
	disk.SetCapacity(0)
	store(1)
	expect("a full disk and a shorter list", 1, false)
}

// beginEraAmidPowerCuts stores a hard state of view 1 with a start more than a disk has, and cuts the power at any step.
// It calls survived with that start, the earlier ones, and what each cut has left.
func beginEraAmidPowerCuts(t *testing.T, survived func(earlier, added string, found vsr.HardState)) {
	earlier, added := strings.Repeat("e", 100*vsr.EraStartBytes), strings.Repeat("f", vsr.EraStartBytes)
	rng := rand.New(rand.NewPCG(1, 1))
	for cut := range 1000 {
		disk, c := memfs.New(), &controlFile{}
		check(t, disk.MkdirAll(dir))
		check(t, c.ensureTwoCopies(disk, controlState{hardState: vsr.HardState{OlderEras: vsr.OlderEras(earlier)}}))
		check(t, errors.Join(disk.SyncDir(dir), disk.SyncDir(".")))
		disk.FailAfter(cut%8, errors.New("power cut"))
		_ = c.store(controlState{hardState: vsr.HardState{View: 1, OlderEras: vsr.OlderEras(earlier + added)}})
		c, err := readControl(disk.Crash(rng))
		check(t, err)
		survived(earlier, added, c.state.hardState)
	}
}

// The new hard state no longer has that start among its latest eight.
func TestAStartThatMovesToTheOlderErasIsDurableBeforeTheHardState(t *testing.T) {
	beginEraAmidPowerCuts(t, func(_, added string, found vsr.HardState) {
		if found.View == 1 && !strings.HasSuffix(string(found.OlderEras), added) {
			t.Fatal("the new hard state has survived without the start")
		}
	})
}

func TestDamagedOlderErasAreRewrittenAlthoughTheHardStateIsUnchanged(t *testing.T) {
	disk := memfs.New()
	check(t, disk.MkdirAll(dir))
	state := controlState{hardState: vsr.HardState{OlderEras: vsr.OlderEras(strings.Repeat("e", vsr.EraStartBytes))}}
	check(t, new(controlFile).ensureTwoCopies(disk, state))
	disk.MakeUnreadable(controlName, erasAt)
	for _, damaged := range []bool{true, false} {
		c, err := readControl(disk)
		check(t, err)
		if c.eras.damaged != damaged {
			t.Fatalf("the list is damaged: %t", c.eras.damaged)
		}
		check(t, c.ensureTwoCopies(disk, c.state))
	}
}
