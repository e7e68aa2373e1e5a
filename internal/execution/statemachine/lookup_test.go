package statemachine

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// The index loses the ids of a closed second at once, while the search still holds the state from before the thinning.
// The look-up begins with a repeated batch, so that a probe comes between its snapshot and its search for the last id.
func TestALookUpThatAThinningOvertakesCallsNoPaymentAbsent(t *testing.T) {
	var l *expiringLog
	thinned := false
	l = newExpiringLog(t, Options{Probe: func(name string) {
		if name == "store: repeated batch found from a sample" && !thinned {
			thinned = true
			l.thinAll()
		}
	}})
	payment := l.pay(200, true)[100]
	var ids []ledger.ID
	for _, op := range append(l.pay(200, false), payment) {
		ids = append(ids, op.ID)
	}
	l.checkpointAfter(0)

	records, _, err := l.Lookup(ids)
	check(t, err)
	if !thinned {
		t.Fatal("no thinning ran during the look-up")
	}
	if i := slices.Index(records, nil); i >= 0 {
		t.Fatalf("payment %d of %d looks absent", i+1, len(ids))
	}
	if got := records[len(ids)-1].Outcome; got != ledger.IDExpired {
		t.Errorf("the thinned payment is %v", got)
	}
}

// A blobReadCounter counts the reads of blobs, which hold the segments.
type blobReadCounter struct {
	vfs.FS
	reads atomic.Int64
}

type countedBlob struct {
	vfs.File
	reads *atomic.Int64
}

func (c *blobReadCounter) Open(name string, mode vfs.Mode) (vfs.File, error) {
	file, err := c.FS.Open(name, mode)
	if err == nil && strings.HasPrefix(name, "blobs/") {
		file = countedBlob{file, &c.reads}
	}
	return file, err
}

func (f countedBlob) ReadAt(p []byte, offset int64) (int, error) {
	f.reads.Add(1)
	return f.File.ReadAt(p, offset)
}

func TestALargeLookUpReadsNeighbouringRecordsTogether(t *testing.T) {
	l := newExpiringLog(t, Options{})
	var ids []ledger.ID
	positions := map[ledger.ID]ledger.Position{}
	for i, op := range l.pay(maxHeldRecords+segment.BlockRecords, false) {
		ids, positions[op.ID] = append(ids, op.ID), ledger.Position(3+i)
	}
	l.checkpointAfter(0)
	l.rng.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] }) // or they would be found as a repeated batch

	disk := &blobReadCounter{FS: l.fs.Clone()}
	l.Machine = open(t, disk, Options{})
	settle(t, l.Machine)
	disk.reads.Store(0)
	records, _, err := l.Lookup(ids)
	check(t, err)
	if reads := int(disk.reads.Load()); reads == 0 || reads > len(ids)/2 {
		t.Errorf("%d ids took %d reads of segments", len(ids), reads)
	}
	for i, record := range records {
		if record == nil || record.Position != positions[ids[i]] {
			t.Fatalf("the id at position %d has the record %+v", positions[ids[i]], record)
		}
	}
}
