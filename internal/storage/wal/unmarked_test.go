package wal

import (
	"bytes"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Earlier releases ended no write with a mark.
func TestDamageBeforeTheLastWriteOfAnUnmarkedLogCostsTheHistory(t *testing.T) {
	disk := memfs.New()
	l, _, err := Open(disk, vsr.Base{}, Options{FileBytes: 8 * vfs.BlockSize})
	check(t, err)
	for _, e := range chain(vsr.Point{View: 1}, 4, 100) {
		check(t, l.Write(vsr.Write{HardState: seated, Entries: []*vsr.Entry{e}}))
	}
	file := l.locations[0].file
	disk = withBadBits(t, disk, l.locations[2])
	data, err := vfs.ReadFile(disk, file.name)
	check(t, err)
	for _, p := range l.locations {
		data = bytes.Replace(data, writeMark(file.number, p.offset), make([]byte, writeMarkBytes), 1)
	}
	check(t, vfs.WriteFileAtomic(disk, file.name, data))
	if _, found := open(t, disk, vsr.Base{}, 0); found.EverSeated {
		t.Error("the disk claims its history without two synced writes")
	}
}
