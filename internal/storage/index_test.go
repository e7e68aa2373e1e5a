package storage

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
)

// Indexing must evict filters and compact runs as it goes, and not only after it has filled every gap.
func TestIndexingAllOfHistoryAgainKeepsToTheIndexsLimits(t *testing.T) {
	const segments, memory = 1500, 256 << 10
	l := newLongHistory(t, segments)
	l.must(l.index.close())
	l.index = lazyIndex{}
	l.options.Index = idindex.Options{MemoryBytes: memory, BlockBytes: 256}
	index, err := l.OpenIndex(vsr.LogID{1})
	l.must(err)
	history := l.history.Load()
	for l.CompactDue(history) {
		l.must(l.Compact())
		if stats := index.Stats(); stats.MemoryBytes > memory || stats.Runs > segments/2 {
			t.Fatalf("%d runs take %d bytes of memory", stats.Runs, stats.MemoryBytes)
		}
	}
	if !l.indexed(history) || l.IndexBacklog() != (idindex.Backlog{}) {
		t.Errorf("the index is incomplete, or has a backlog: %+v", l.IndexBacklog())
	}
}
