package wal

import (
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
