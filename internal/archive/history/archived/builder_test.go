package archived

import (
	"bytes"
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/testing/membucket"
)

// A flatSource gives every position a key of its own, and the same amount.
type flatSource int64

func (s flatSource) Collect(c *postings.Collector, r postings.Range) error {
	c.Decode(r, func() {
		for p := r.First; p <= r.Last; p++ {
			c.Add(postings.Key(p), p, postings.Sums{int64(s)})
		}
	})
	return nil
}

func (flatSource) Stamp(p order.Position) (uint64, error) { return uint64(p), nil }

func TestASecondBuilderNeverOverwritesASoundPart(t *testing.T) {
	const source, width = flatSource(1 << 60), 1 << 16
	geometry, objects := postings.Geometry{LeafWidth: width, FanOut: 2}, new(membucket.Bucket)
	// build calls before ahead of each step.
	build := func(before func(*Builder)) (corruptions int) {
		b := &Builder{Geometry: geometry}
		if len(objects.Names()) > 0 { // this builder took its place before the first had published anything
			b.next, b.placed = [...]order.Position{1, 1, 1, 1}, postings.Levels
		}
		for worked := true; worked; {
			before(b)
			var err error
			if worked, err = b.Step(t.Context(), archive.Archive{Bucket: objects}, source, 2*width); errors.Is(err, postings.ErrCorrupted) {
				corruptions++
			} else if err != nil {
				t.Fatal(err)
			}
		}
		return corruptions
	}
	steps := 0
	build(func(*Builder) { steps++ })
	sound := map[string][]byte{}
	for _, name := range objects.Names() {
		sound[name] = objects.Object(name)
	}
	wrong, err := new(postings.Collector).Make(source^4, postings.Range{First: 1, Last: width})
	if err != nil || len(sound) < 3 {
		t.Fatalf("the list must have several parts, and the bucket has %v: %v", objects.Names(), err)
	}
	noticed := 0
	for left := range steps {
		noticed += build(func(b *Builder) {
			if left == 0 && len(b.leaves) > 0 {
				b.leaves[0].Fetch = wrong.Fetch // as if a bit flipped in each row after its page was verified
			}
			left--
		})
		for name, data := range sound {
			if !bytes.Equal(objects.Object(name), data) {
				t.Fatalf("%s was overwritten", name)
			}
		}
	}
	if noticed == 0 {
		t.Error("no merge was corrupted")
	}
}
