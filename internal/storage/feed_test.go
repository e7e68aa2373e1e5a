package storage

import (
	"encoding/binary"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

func TestASlowConsumerMissesNoSegment(t *testing.T) {
	l := newLongHistory(t, 3)
	for next := Position(1); next <= 10; next++ {
		l.grow(2, Retention{KeepFrom: next}) // the limits would keep nothing
		manifest := l.Newest().Contents
		listed := manifest.SealedFrom(next)[0]
		ids, err := segment.IDs(listed.File(l.Blobs()), listed.Span, fixedFormat.DecodeIDs)
		l.must(err)
		if got := Position(binary.BigEndian.Uint64(ids[0][:])); got != next || manifest.Oldest != next {
			t.Fatalf("the consumer is at %d, was fed %d, and history begins at %d", next, got, manifest.Oldest)
		}
	}
}
