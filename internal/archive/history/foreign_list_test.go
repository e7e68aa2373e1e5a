package history

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive/history/archived"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

func TestOldReadsUseNoListOfAnotherHistory(t *testing.T) {
	own, other := newArchivedFixture(t, 1), newArchivedFixture(t, 2)
	own.grow(60)
	other.grow(60)
	other.builder = &archived.Builder{Geometry: own.lists.Geometry()}
	other.listArchive(1<<30, 0)
	lists := other.objects("/lists")
	if len(lists) == 0 {
		t.Fatal("the other history has no lists")
	}
	for _, name := range lists {
		data := other.bucket.Object(name)
		own.must(own.bucket.Create(t.Context(), name, bytes.NewReader(data), int64(len(data))))
	}
	for range 30 {
		own.checkStatement(own.view, own.first)
		own.checkLookups()
	}
}

// A list of declined payments has no page, so a search of that list fetches nothing.
func TestOldReadsUseNoEmptyListOfAnotherHistory(t *testing.T) {
	f := newArchivedFixture(t, 1)
	f.grow(80)
	empty := postings.Descriptor{Range: postings.Range{First: 1, Last: f.machine.State().Oldest - 1}, Stamp: 7}
	name := fmt.Sprintf("%s/%s", f.reader.Archive.Dir("lists.1-tail-3"), empty)
	f.must(f.bucket.Create(t.Context(), name, bytes.NewReader([]byte("\n")), 1))
	for range 4 {
		f.reader.Cache = archived.NewCache()
		f.checkStatement(f.view, f.first)
		f.reader.Cache = archived.NewCache()
		f.checkLookups()
	}
}
