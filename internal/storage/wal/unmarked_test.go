package wal

import (
	"bytes"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// checkDamageToTheLastWriteButOne makes four writes, and erases the marks of the last few. Each
// kind of damage to the third write must then cost the disk its history.
func checkDamageToTheLastWriteButOne(t *testing.T, bodyBytes, unmarkedWrites int) {
	disk := memfs.New()
	l, _, err := Open(disk, vsr.Base{}, Options{FileBytes: 16 * vfs.BlockSize})
	check(t, err)
	for _, e := range chain(vsr.Point{View: 1}, 4, bodyBytes) {
		check(t, l.Write(vsr.Write{HardState: seated, Entries: []*vsr.Entry{e}}))
	}
	third := l.locations[2]
	data, err := vfs.ReadFile(disk, third.file.name)
	check(t, err)
	for _, p := range l.locations[4-unmarkedWrites:] {
		data = bytes.Replace(data, writeMark(p.file.number, p.offset), make([]byte, writeMarkBytes), 1)
	}
	claimsHistoryAfter := func(damage func(write []byte)) bool {
		damaged, data := disk.Clone(), bytes.Clone(data)
		damage(data[third.offset:])
		check(t, damaged.Overwrite(third.file.name, data))
		_, found := open(t, damaged, vsr.Base{}, 0)
		return found.EverSeated
	}
	if !claimsHistoryAfter(func([]byte) {}) {
		t.Error("a sound disk has lost its history")
	}
	for i := range frameHeaderBytes + 100 {
		if claimsHistoryAfter(func(write []byte) { write[i] ^= 0x10 }) {
			t.Errorf("a bad bit in byte %d has passed for a power cut", i)
		}
	}
	for _, size := range []int{sectorBytes, vfs.BlockSize} {
		if claimsHistoryAfter(func(write []byte) { clear(write[:size]) }) {
			t.Errorf("%d blank bytes have passed for a power cut", size)
		}
	}
}

// Earlier releases ended no write with a mark.
func TestDamageBeforeTheLastWriteOfAnUnmarkedLogCostsTheHistory(t *testing.T) {
	checkDamageToTheLastWriteButOne(t, 100, 4)
	checkDamageToTheLastWriteButOne(t, 5000, 4)
}

func TestDamageBeforeAWriteWhoseMarkWasTornOffCostsTheHistory(t *testing.T) {
	checkDamageToTheLastWriteButOne(t, 5000, 1)
}
