package wal

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// forgery returns an entry that is to begin a file. Its body, which clients choose, holds
// a frame of an old entry for each of the first few numbers that the file may have.
func forgery(after vsr.Point, old *vsr.Entry, bodyBytes int) *vsr.Entry {
	e := vsr.Entry{Point: vsr.Point{Index: after.Index + 1, View: after.View}, Parent: after.Hash, Kind: vsr.KindOperations}
	body := make([]byte, bodyBytes)
	start := frameHeaderBytes + len(e.Seal(body).Encoded()) - bodyBytes
	for number, at := uint64(1), 0; number <= 8; number++ {
		at += putFrame(body[at:], number, int64(start+at), old)
	}
	return e.Seal(body)
}

// forged returns a log with a checkpoint at its first entry, and a forgery in a second file.
func forged(t *testing.T, options Options) (*memfs.FS, *Log, vsr.Base) {
	disk, entries := memfs.New(), chain(vsr.Point{View: 1}, 3, 10)
	var l *Log
	for _, write := range [][]*vsr.Entry{entries, {forgery(entries[2].Point, entries[0], 1<<20)}} {
		var err error
		l, _, err = Open(disk, vsr.Base{}, options)
		check(t, err)
		check(t, l.Write(vsr.Write{Entries: write}))
	}
	return disk, l, baseOf(entries[:1])
}

func TestAPartialReadOfALargeEntryDoesNotTakeItsBodyForFrames(t *testing.T) {
	disk, _, base := forged(t, Options{})
	if again, _ := open(t, disk.Clone(), base, 0); again.Last() != 4 {
		t.Errorf("the log ends at entry %d of 4", again.Last())
	}
}

func TestClientsCannotForgeFramesThatATornEntryWouldExpose(t *testing.T) {
	disk, l, base := forged(t, Options{Secret: 0x9e3779b97f4a7c15})
	torn := l.locations[3]
	flip(t, disk, torn.file.name, torn.end()-1<<10)
	if again, _ := open(t, disk.Clone(), base, 0); again.Last() != 3 {
		t.Errorf("the log ends at entry %d, and the fourth was the first to be torn", again.Last())
	}
}
