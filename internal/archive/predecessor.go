package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A Relative is another log that has the same records through a position, because one of the two was restored or salvaged from the other.
type Relative struct {
	Log    vsr.LogID
	Shared order.Position
}

// ExtendChain adds the predecessor of a chain's last log. No log shares more with that predecessor than with a nearer one.
func ExtendChain(chain []Relative, next Relative) []Relative {
	if len(chain) > 0 {
		next.Shared = min(next.Shared, chain[len(chain)-1].Shared)
	}
	return append(chain, next)
}

// predecessors follows the chain of origins, from the nearest log on. With an error, it returns the chain so far.
func (a Archive) predecessors(ctx context.Context) ([]Relative, error) {
	origin, err := a.originIfAny(ctx)
	if err != nil {
		return nil, err
	}
	return a.followOrigin(ctx, origin)
}

// originIfAny returns the zero Origin for a log that has uploaded nothing.
func (a Archive) originIfAny(ctx context.Context) (Origin, error) {
	origin, err := a.Origin(ctx)
	if errors.Is(err, bucket.ErrMissing) {
		return Origin{}, nil
	}
	return origin, err
}

func (a Archive) followOrigin(ctx context.Context, origin Origin) (chain []Relative, err error) {
	for ; err == nil; origin, err = a.originIfAny(ctx) {
		for _, next := range append([]Link{{origin.Predecessor, origin.Shared}}, origin.Earlier...) {
			log, ok := parseLog(next.Log)
			if !ok {
				return chain, nil
			}
			chain, a.Log = ExtendChain(chain, Relative{log, next.Shared}), log
		}
	}
	return chain, err
}

// predecessorsOfListed is [Archive.predecessors] for a log that [Logs] has listed, and whose origin must therefore exist.
func predecessorsOfListed(ctx context.Context, b bucket.Bucket, log vsr.LogID) ([]Relative, error) {
	origin, err := Archive{Bucket: b, Log: log}.Origin(ctx)
	if err != nil {
		return nil, err
	}
	return Archive{Bucket: b}.followOrigin(ctx, origin)
}

// Successors lists the logs that continue this one, directly or not. Their old reads take from this archive whatever their own lack.
func (a Archive) Successors(ctx context.Context) (successors []Relative, _ error) {
	logs, err := Logs(ctx, a.Bucket)
	if err != nil {
		return nil, err
	}
	for _, log := range logs {
		chain, err := predecessorsOfListed(ctx, a.Bucket, log)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(chain, func(r Relative) bool { return r.Log == a.Log }); i >= 0 {
			successors = append(successors, Relative{log, chain[i].Shared})
		}
	}
	return successors, nil
}

// An Inheritance is a range that a log's old reads take from a predecessor's archive.
type Inheritance struct {
	From Inventory
	Range
}

// Inheritances lists the positions that this archive lacks, and that a predecessor has archived and not given up.
// If an origin is damaged, it returns that error beside what the nearer logs hold.
func (v Inventory) Inheritances(ctx context.Context) (inherited []Inheritance, _ error) {
	chain, chainErr := v.predecessors(ctx)
	covered := slices.Clone(v.Segments)
	for _, predecessor := range chain {
		from, err := Archive{Bucket: v.Bucket, Log: predecessor.Log}.TakeInventory(ctx)
		if err != nil {
			return nil, err
		}
		for _, r := range Holes(Range{1, min(predecessor.Shared, from.End())}, covered, from.Gaps, from.cutAt(predecessor.Shared)) {
			inherited, covered = append(inherited, Inheritance{from, r}), append(covered, r)
		}
	}
	return inherited, chainErr
}

// cutAt returns the segment, if any, that follows the last position shared with an heir. A restore may
// have cut that segment in two. Its shared part is then not lost, although the heir cannot use it.
func (v Inventory) cutAt(shared order.Position) []Range {
	return v.Overlapping(Range{shared + 1, shared + 1})
}

// Inheritable returns the last position of a new log that the archives of its predecessors account for, or zero.
func (a Archive) Inheritable(ctx context.Context, chain []Relative) (last order.Position, _ error) {
	for _, predecessor := range chain {
		from, err := Archive{Bucket: a.Bucket, Log: predecessor.Log}.TakeInventory(ctx)
		if err != nil {
			return 0, err
		}
		end := from.End()
		if origin, err := from.Origin(ctx); err != nil && !IsLost(err) {
			return 0, err
		} else if origin.Inherits != nil {
			end = max(end, *origin.Inherits)
		}
		last = max(last, min(end, predecessor.Shared))
	}
	return last, nil
}

// FindAncestor seeks the log in the bucket that has the latest of some segments, for a known chain whose last log was never archived.
// A segment's hash covers its ids and times, so two logs with one such segment share all history through that segment.
// Among equals it takes the earliest log. It returns the zero Relative if no log has any of the segments.
func (a Archive) FindAncestor(ctx context.Context, known []Relative, own []checkpoint.Segment) (best Relative, _ error) {
	logs, err := Logs(ctx, a.Bucket)
	if err != nil {
		return best, err
	}
	bestDepth := 0
	for _, log := range logs {
		other := Archive{Bucket: a.Bucket, Log: log}
		chain, err := predecessorsOfListed(ctx, a.Bucket, log)
		isKnown := func(r Relative) bool { return r.Log == a.Log || find(known, r.Log) != nil }
		if IsLost(err) || isKnown(Relative{Log: log}) || slices.ContainsFunc(chain, isKnown) { // a successor is no ancestor
			continue
		} else if err != nil {
			return best, err
		}
		shared, err := other.lastOf(ctx, own)
		if err != nil {
			return best, err
		} else if shared > best.Shared || shared == best.Shared && len(chain) < bestDepth {
			best, bestDepth = Relative{log, shared}, len(chain)
		}
	}
	return best, nil
}

// lastOf returns the end of the last of some consecutive segments that this log has too, or zero.
func (a Archive) lastOf(ctx context.Context, own []checkpoint.Segment) (last order.Position, err error) {
	if len(own) == 0 {
		return 0, nil
	}
	listed, err := a.Ranges(ctx, own[0].First, len(own))
	blobs := map[Range]blob.Ref{}
	for _, s := range own {
		blobs[Range{s.First, s.End() - 1}] = s.Ref
	}
	same := sort.Search(len(listed), func(i int) bool { // branches never meet again
		s, found, readErr := a.firstIntact(ctx, listed[i:])
		err = cmp.Or(err, readErr)
		return !found || s.Blob != blobs[s.Range]
	})
	if same == 0 {
		return 0, err
	}
	return listed[same-1].Last, err
}

// firstIntact reads the first of some descriptors that is not lost. A lost descriptor is no sign of any branch.
func (a Archive) firstIntact(ctx context.Context, listed []Range) (_ Segment, found bool, _ error) {
	for _, r := range listed {
		if s, err := a.Segment(ctx, r); !IsLost(err) {
			return s, err == nil, err
		}
	}
	return Segment{}, false, nil
}
