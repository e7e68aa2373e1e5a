package archived

import (
	"context"
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// A list of level 0 is stored only if it is too large for memory, or its records are in at least this many segments, as on a quiet log. A scan
// takes four requests for each segment. On a busy log, the wider list follows within seconds.
const sparseLeafSegments = 8

// A Builder adds posting lists to an archive, in the order of their positions. It takes its place from the bucket,
// so another replica's Builder can take over at any moment. It allows one caller at a time.
//
// These lists are not copies of a replica's own. They also index ids, and are merged beyond what a replica retains.
type Builder struct {
	Geometry postings.Geometry

	next      [postings.Levels]order.Position // where each level's next list begins
	placed    int                             // how many levels, from the widest, know their next
	collector postings.Collector
	leaves    []*postings.List // from next[1] to next[0]

	tail     *tail // of the range of level 0 that is not full yet; nil until it is needed
	afterGap *tail // of a range that a gap keeps from having a list of level 0; nil once its lists are made

	merge  *upload             // under way, or nil
	remade postings.Descriptor // the latest list that a merge has found damaged

	// These are the current step's. A merge outlasts a step, and its inputs read through them.
	ctx     context.Context
	archive archive.Archive
}

// Step does some work on the lists through an archived position, and reports whether there was any. After an error it may be called again.
func (b *Builder) Step(ctx context.Context, a archive.Archive, source postings.Source, through order.Position) (worked bool, err error) {
	b.ctx, b.archive, b.collector.Source = ctx, a, source
	switch {
	case b.placed < postings.Levels:
		return true, b.findPlace()
	case b.merge != nil:
		return true, b.continueMerge()
	}
	if b.afterGap != nil {
		if worked, err = b.stepTail(b.afterGap, source, through); worked || through < b.afterGap.unlisted.Last {
			return worked, err
		}
		b.afterGap = nil
	}
	for level := postings.Levels - 1; level > 0; level-- {
		if b.Geometry.Around(b.next[level], level).Last < b.next[level-1] {
			if b.Geometry.Around(b.next[level], level).Last > through {
				return false, nil // the inputs cannot be judged yet
			}
			return true, b.beginMerge(level)
		}
	}
	if r := b.Geometry.Around(b.next[0], 0); r.Last <= through {
		b.tail = nil
		return true, b.addLeaf(source, r)
	}
	if b.tail == nil {
		b.tail = b.tailFrom(b.next[0])
	}
	return b.stepTail(b.tail, source, through)
}

// findPlace moves one level past some of the lists that the bucket has.
func (b *Builder) findPlace() error {
	level := postings.Levels - 1 - b.placed
	b.next[level] = max(slices.Max(b.next[level:]), 1)
	if level == 0 { // the next merge needs all its inputs
		b.placed++
		return nil
	}
	lists, err := listsFrom(b.ctx, b.archive, level, b.next[level])
	if len(lists) > 0 {
		b.next[level] = lists[len(lists)-1].Last + 1
	} else if err == nil {
		b.placed++
	}
	return err
}

func (b *Builder) addLeaf(source postings.Source, r postings.Range) error {
	segments, err := b.archive.Ranges(b.ctx, r.First, sparseLeafSegments)
	if err != nil {
		return err
	}
	sparse := len(segments) == sparseLeafSegments && segments[len(segments)-1].First <= r.Last
	if sparse && r.First > b.remade.Last { // making such a list again could take hours
		stored, err := b.ownLists(0, r, 1)
		if err != nil {
			return err
		} else if len(stored) > 0 && stored[0].Range == r {
			b.leaves, b.next[0] = append(b.leaves, b.stored(stored[0])), r.Last+1
			return nil
		}
	}
	leaf, err := b.collector.Make(source, r)
	if gap, ok := errors.AsType[*storage.ExpiredError](err); ok {
		b.leaves, b.next[0] = nil, b.Geometry.Around(gap.Oldest-1, 0).Last+1
		b.next[1] = b.Geometry.Around(b.next[0], 1).First
		if gap.Oldest < b.next[0] {
			b.afterGap = b.tailFrom(gap.Oldest)
		}
		return nil
	}
	switch {
	case errors.Is(err, postings.ErrUnfinished):
		return nil
	case errors.Is(err, postings.ErrTooLarge):
		b.merge = &upload{Producer: &b.collector}
		return nil
	case err != nil:
		return err
	}
	if sparse {
		b.merge = newUpload([]*postings.List{leaf}, 0)
	}
	b.leaves, b.next[0] = append(b.leaves, leaf), r.Last+1
	return nil
}

// beginMerge begins a level's next list, or passes over that list if history has a gap there.
func (b *Builder) beginMerge(level int) error {
	r, inputs := b.Geometry.Around(b.next[level], level), b.leaves
	if level > 1 {
		stored, err := b.ownLists(level-1, r, listedNames)
		if err != nil {
			return err
		}
		inputs = nil
		for _, d := range stored {
			inputs = append(inputs, b.stored(d))
		}
	}
	count, next := 0, r.First
	for ; count < len(inputs) && inputs[count].First == next && next <= r.Last; count++ {
		next = inputs[count].Last + 1
	}
	if next == r.Last+1 {
		b.merge = newUpload(inputs[:count], level)
	} else {
		b.passOver(level, r)
	}
	return nil
}

// ownLists returns up to some consecutive lists of the bucket, from the start of a range and within it, that were made from this history.
// A merge takes its last input's stamp, so no reader could tell that an earlier input was another branch's.
func (b *Builder) ownLists(level int, r postings.Range, limit int) (own []postings.Descriptor, _ error) {
	stored, err := listsFrom(b.ctx, b.archive, level, r.First)
	if err != nil {
		return nil, err
	}
	for _, d := range stored {
		if d.First != r.First || d.Last > r.Last || len(own) == limit {
			continue
		}
		stamp, err := b.collector.Source.Stamp(d.Last)
		if _, gone := errors.AsType[*storage.ExpiredError](err); err != nil && !gone {
			return nil, err
		} else if !gone && stamp == d.Stamp {
			own, r.First = append(own, d), d.Last+1
		}
	}
	return own, nil
}

// stored returns a list of the bucket that any later step may read.
func (b *Builder) stored(d postings.Descriptor) *postings.List {
	return &postings.List{Descriptor: d, Fetch: func(offset int64, length int) ([]byte, error) {
		return openList(b.ctx, b.archive, d).Fetch(offset, length)
	}}
}

func (b *Builder) passOver(level int, r postings.Range) {
	b.next[level] = r.Last + 1
	if level == 1 {
		b.leaves = nil
	}
}

func (b *Builder) continueMerge() error {
	m := b.merge
	done, err := m.step(b.ctx, b.archive)
	d := m.Descriptor()
	if input, ok := errors.AsType[*postings.InputError](err); ok && errors.Is(err, postings.ErrDamaged) {
		b.merge = nil
		b.remake(input.List.Descriptor, m.level, d.Range)
		return nil
	} else if errors.Is(err, postings.ErrCorrupted) {
		*b = Builder{Geometry: b.Geometry} // nothing in memory is trusted, so the next step starts from the bucket
		return err
	} else if _, gone := errors.AsType[*storage.ExpiredError](err); gone {
		b.merge = nil // the next step finds the gap, and passes over it
		b.collector.Release()
		return nil
	} else if err != nil || !done {
		return err
	}
	if m.Producer == &b.collector {
		b.leaves = append(b.leaves, b.stored(d))
		b.collector.Release()
	}
	b.merge = nil
	b.passOver(m.level, d.Range)
	return nil
}

// remake goes back to make a damaged input of a merge again. If that has been tried, it gives the merge up.
func (b *Builder) remake(damaged postings.Descriptor, level int, merged postings.Range) {
	if damaged == b.remade || level == 0 {
		b.passOver(level, merged)
		return
	}
	b.remade, b.leaves = damaged, nil
	for narrower := range level {
		b.next[narrower] = b.Geometry.Around(damaged.First, 1).First
	}
}
