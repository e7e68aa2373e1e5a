package history

import (
	"bytes"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/history/archived"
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
