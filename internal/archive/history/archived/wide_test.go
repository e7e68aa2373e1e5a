package archived

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/testing/membucket"
)

var errUnreachable = errors.New("the bucket is unreachable")

// A wideSource gives every position as many postings as a transaction can have. Every tenth read fails at its end.
type wideSource struct {
	flatSource
	reads int
}

func (s *wideSource) Collect(c *postings.Collector, r postings.Range) error {
	c.Decode(r, func() {
		for p := r.First; p <= r.Last; p++ {
			for key := range postings.Key(512) {
				c.Add(key+1, p, postings.Sums{1})
			}
		}
	})
	s.reads++
	if s.reads%10 == 0 {
		return errUnreachable
	}
	return nil
}

func TestLargeLeavesWaitInTheBucketAndNotInMemory(t *testing.T) {
	const width = 100
	a, source := archive.Archive{Bucket: new(membucket.Bucket)}, new(wideSource)
	b := &Builder{Geometry: postings.Geometry{LeafWidth: width, FanOut: 2}}
	for worked := true; worked; {
		var err error
		if worked, err = b.Step(t.Context(), a, source, 2*width); err != nil && !errors.Is(err, errUnreachable) {
			t.Fatal(err)
		}
	}
	for level, want := range []int{2, 1} {
		lists, err := listsFrom(t.Context(), a, level, 1)
		if err != nil || len(lists) != want {
			t.Fatalf("level %d has the lists %v: %v", level, lists, err)
		}
		for _, d := range lists {
			rows, err := openList(t.Context(), a, d).Rows(300, d.Last, 0)
			if err != nil || len(rows) != 1 || rows[0].Before.Plus(rows[0].Sums)[0] != int64(d.Width()) {
				t.Errorf("list %v ends with %+v: %v", d, rows, err)
			}
		}
	}
}
