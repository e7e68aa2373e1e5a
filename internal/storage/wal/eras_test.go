package wal

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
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

func TestAPowerCutLosesNoStoredStartOfAnEra(t *testing.T) {
	knownbug.Open(t, "storage-torn-write-loses-starts-of-eras")
	stored := vsr.OlderEras(strings.Repeat("e", 100*vsr.EraStartBytes))
	rng := rand.New(rand.NewPCG(1, 1))
	for cut := range 1000 {
		disk := memfs.New()
		check(t, disk.MkdirAll(dir))
		c := &controlFile{}
		check(t, c.ensureTwoCopies(disk, controlState{hardState: vsr.HardState{OlderEras: stored}}))
		check(t, errors.Join(disk.SyncDir(dir), disk.SyncDir(".")))
		disk.FailAfter(cut%8, errors.New("power cut"))
		_ = c.store(controlState{hardState: vsr.HardState{OlderEras: stored + vsr.OlderEras(strings.Repeat("f", vsr.EraStartBytes))}})
		c, err := readControl(disk.Crash(rng))
		check(t, err)
		if got := c.state.hardState.OlderEras; !strings.HasPrefix(string(got), string(stored)) {
			t.Fatalf("power cut %d left %d of 100 starts", cut, strings.Count(string(got), "e")/vsr.EraStartBytes)
		}
	}
}
