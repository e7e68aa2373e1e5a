package rebuild

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func TestTheStagedLogFreesItsSpaceAsItIsTaken(t *testing.T) {
	w := newWorld(t, 1, shape{entryBytes: 256 << 10, segmentEntries: 1, retained: 1, stateParts: 1, linkRate: 125e6}, 1)
	n, entries := w.nodes[3], w.entries[:1]
	disk := memfs.New()
	blobs, err := blob.Open(disk)
	w.must(err)
	usedBytes := func() int64 {
		space, err := disk.Space()
		w.must(err)
		return space.TotalBytes - space.FreeBytes
	}
	q := newStagingQueue(Config{StageMemoryBytes: 1}, inlineHost{n}, blobs)
	for range 4 * readAheadBytes / sizeOf(entries) {
		q.push(entryRange{first: 1, last: 1, entries: entries, bytes: sizeOf(entries)})
	}
	whole := usedBytes()
	for range len(q.list) / 2 {
		if q.pop() == nil {
			t.Fatal("a range was not read back")
		}
	}
	if whole == 0 || usedBytes() > whole/2 {
		t.Errorf("the whole log took %d bytes, and half of it takes %d", whole, usedBytes())
	}
	q.clear()
	if usedBytes() != 0 {
		t.Errorf("an empty queue takes %d bytes", usedBytes())
	}
}

// An inlineHost runs each job at once.
type inlineHost struct{ Host }

func (inlineHost) Go(_ work.Lane, job work.Job) {
	if then := job(); then != nil {
		then()
	}
}
