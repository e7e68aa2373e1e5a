package archived

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/testing/membucket"
)

// A copySource is the history of another branch, and so has other stamps.
type copySource struct{ flatSource }

func (copySource) Stamp(p order.Position) (uint64, error) { return ^uint64(p), nil }

func TestNoListOfAnotherHistoryIsMergedIntoOneOfThisHistory(t *testing.T) {
	const own, width = flatSource(5), 16
	a := archive.Archive{Bucket: new(membucket.Bucket)}
	build := func(source postings.Source, through order.Position) {
		b := &Builder{Geometry: postings.Geometry{LeafWidth: width, FanOut: 2}}
		for worked := true; worked; {
			var err error
			if worked, err = b.Step(t.Context(), a, source, through); err != nil {
				t.Fatal(err)
			}
		}
	}
	build(copySource{777}, 2*width)
	build(own, 4*width)
	checked := 0
	for level := range postings.Levels {
		lists, err := listsFrom(t.Context(), a, level, 1)
		if err != nil {
			t.Fatal(err)
		}
		for _, d := range lists {
			if stamp, _ := own.Stamp(d.Last); stamp != d.Stamp {
				continue
			}
			checked++
			rows, err := openList(t.Context(), a, d).Rows(postings.Key(d.First), d.First, 1)
			if err != nil || len(rows) != 1 || rows[0].Sums != (postings.Sums{int64(own)}) {
				t.Errorf("the list %v has this history's stamp, and begins with %+v, %v", d, rows, err)
			}
		}
	}
	if checked == 0 {
		t.Error("no list of this history was made")
	}
}
