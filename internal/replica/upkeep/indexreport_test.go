package upkeep

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
)

func TestTheIndexReportDividesNewReadsByNewOperations(t *testing.T) {
	var r IndexReport
	r.update(idindex.Stats{FalseReads: 900}, 1000)
	r.update(idindex.Stats{FalseReads: 950, RandomIDs: 34e9}, 1200)
	if got := r.latest; got.ReadsPerID != 0.25 || got.NeededBytes < 16<<30 || got.NeededBytes > 32<<30 {
		t.Errorf("the report is %+v", got)
	}
	r.update(idindex.Stats{FalseReads: 960}, 1200)
	if got := r.latest.ReadsPerID; got != 0 {
		t.Errorf("with no new operation, each cost %v reads", got)
	}
}
