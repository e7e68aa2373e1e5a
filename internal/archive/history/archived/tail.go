package archived

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// A quiet log seals a segment a minute, and takes weeks to fill a list of level 0. So a range that has no such list
// gets tiered lists, at the levels below zero. The narrowest covers tailFanOut segments, and each wider one merges tailFanOut lists.
const (
	narrowestLevel = -3
	tailFanOut     = 16
)

// A tail is the state of the work on the tiered lists within one range of level 0.
type tail struct {
	unlisted  postings.Range // what is left of the range
	lists     []tailList     // consecutive, and ending just before unlisted
	collector postings.Collector
	upload    *upload        // under way, or nil
	doubted   order.Position // the bucket's lists through here are made again, since one is damaged
}

type tailList struct {
	postings.Descriptor
	level int
}

// tailFrom leaves the range's last position out, so that no list shares the names of its parts with the list of level 0.
func (b *Builder) tailFrom(p order.Position) *tail {
	return &tail{unlisted: postings.Range{First: p, Last: b.Geometry.Around(p, 0).Last - 1}}
}

// stepTail does some work on a tail's lists, and reports whether there was any.
func (b *Builder) stepTail(t *tail, source postings.Source, through order.Position) (worked bool, err error) {
	t.collector.Source = source
	switch n := len(t.lists); {
	case t.upload != nil:
		worked, err = true, b.continueTail(t)
	case n >= tailFanOut && t.lists[n-1].level < -1 && t.lists[n-tailFanOut].level == t.lists[n-1].level:
		var inputs []*postings.List
		for _, each := range t.lists[n-tailFanOut:] {
			inputs = append(inputs, b.stored(each.Descriptor))
		}
		worked, t.upload = true, newUpload(inputs, t.lists[n-1].level+1)
	default:
		worked, err = b.extendTail(t, source, min(through, t.unlisted.Last))
	}
	if gap, ok := errors.AsType[*storage.ExpiredError](err); ok {
		*t = tail{unlisted: postings.Range{First: gap.Oldest, Last: t.unlisted.Last}}
		return true, nil
	}
	return worked, err
}

// extendTail takes the next list from the bucket, or else begins to make that list, if enough segments are waiting.
func (b *Builder) extendTail(t *tail, source postings.Source, last order.Position) (worked bool, _ error) {
	first := t.unlisted.First
	if first+tailFanOut-1 > last {
		return false, nil
	}
	segments, err := b.archive.Ranges(b.ctx, first, tailFanOut)
	if err != nil || len(segments) < tailFanOut || segments[tailFanOut-1].Last > last {
		return err != nil, err
	}
	r := postings.Range{First: first, Last: segments[tailFanOut-1].Last}
	if holes := archive.Holes(archive.Range(r), segments); len(holes) > 0 {
		t.lists, t.unlisted.First = nil, holes[len(holes)-1].Last+1
		return true, nil
	}
	for level := -1; level >= narrowestLevel && first > t.doubted; level-- {
		stored, err := b.ownLists(level, postings.Range{First: first, Last: last}, 1)
		if err != nil {
			return true, err
		} else if len(stored) > 0 {
			t.add(tailList{stored[0], level})
			return true, nil
		}
	}
	switch list, err := t.collector.Make(source, r); {
	case err == nil:
		t.upload = newUpload([]*postings.List{list}, narrowestLevel)
	case errors.Is(err, postings.ErrTooLarge):
		t.upload = &upload{Producer: &t.collector, level: narrowestLevel}
	case !errors.Is(err, postings.ErrUnfinished):
		return true, err
	}
	return true, nil
}

func (b *Builder) continueTail(t *tail) error {
	done, err := t.upload.step(b.ctx, b.archive)
	if input, ok := errors.AsType[*postings.InputError](err); ok && errors.Is(err, postings.ErrDamaged) {
		t.backTo(input.List.First)
		t.doubted = input.List.Last
		return nil
	} else if errors.Is(err, postings.ErrCorrupted) {
		*b = Builder{Geometry: b.Geometry}
	} else if done && err == nil {
		t.add(tailList{t.upload.Descriptor(), t.upload.level})
	}
	return err
}

// add appends a list, in place of any that were merged into it.
func (t *tail) add(l tailList) {
	t.backTo(l.First)
	t.lists, t.unlisted.First = append(t.lists, l), l.Last+1
}

// backTo ends any upload, and forgets the lists from a position on.
func (t *tail) backTo(p order.Position) {
	for len(t.lists) > 0 && t.lists[len(t.lists)-1].First >= p {
		t.lists = t.lists[:len(t.lists)-1]
	}
	t.unlisted.First, t.upload = p, nil
	t.collector.Release()
}
