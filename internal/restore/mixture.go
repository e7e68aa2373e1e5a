package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// ErrMixed reports a bucket that has objects of two branches of a log.
var ErrMixed = errors.New("the bucket also has objects of a copy of the cluster; move the copy's objects away, or restore to an earlier position")

// A claim is the consecutive segments that one object of the archive says the log has.
type claim struct {
	object   string
	segments []checkpoint.Segment
}

// checkOneBranch returns [ErrMixed] if the objects around the way to the target give two histories of a position that is kept.
// Every replica seals the same segments, so only a copy of the cluster can have written the second history.
// An object that the restore does not need, and cannot read, contradicts nothing.
func (p *Plan) checkOneBranch(ctx context.Context, snapshots []archive.Moment, maxFrom ledger.Position) error {
	var listings, descriptors []claim
	for _, s := range p.redone {
		if s.Log == p.Log { // an earlier log may have sealed the last shared positions otherwise
			descriptors = append(descriptors, p.claimOf(s))
		}
	}
	if p.baseIsOwn {
		listings = append(listings, p.listingOf(p.base))
		for _, r := range p.Overlapping(archive.Range{First: p.From, Last: p.From}) {
			if s, err := p.Segment(ctx, r); err == nil {
				descriptors = append(descriptors, p.claimOf(s))
			}
		}
	}
	later := slices.DeleteFunc(slices.Clone(snapshots), func(at archive.Moment) bool { return at.Position <= p.Target || at.Position > maxFrom })
	if len(later) > 0 { // the next snapshot retains the most, and the newest is the least likely to be of a short-lived copy
		for _, at := range slices.Compact([]archive.Moment{later[0], later[len(later)-1]}) {
			if _, m, err := p.ManifestAt(ctx, at); err == nil {
				listings = append(listings, p.listingOf(m))
			}
		}
	}
	all := slices.Concat(listings, descriptors)
	for i, listing := range listings {
		for _, other := range all[i+1:] {
			if at := listing.firstConflict(other); at != 0 && at <= p.Target {
				return fmt.Errorf("%s and %s have different segments at position %d: %w", listing.object, other.object, at, ErrMixed)
			}
		}
	}
	return cmp.Or(p.checkChain(), ctx.Err())
}

// checkChain returns [ErrMixed] if a segment that is redone names another predecessor than the one after which it would be redone.
func (p *Plan) checkChain() error {
	var last statemachine.Anchor
	var lastIn string // the object that names last
	if listing := p.listingOf(p.base); p.baseIsOwn && len(listing.segments) > 0 {
		s := listing.segments[len(listing.segments)-1]
		last, lastIn = statemachine.AnchorOf(s.End()-1, s.Ref), listing.object
	}
	for _, s := range p.redone {
		if s.Log != p.Log { // an earlier log may have sealed the last shared positions otherwise
			continue
		}
		if s.FollowsAnother(last) {
			return fmt.Errorf("%s and %s have different segments at position %d: %w", lastIn, p.SegmentName(s.Range), last.Last(), ErrMixed)
		}
		last, lastIn = s.Anchor(), p.SegmentName(s.Range)
	}
	return nil
}

func (p *Plan) claimOf(s archive.Segment) claim {
	return claim{p.SegmentName(s.Range), []checkpoint.Segment{s.Listing()}}
}

func (p *Plan) listingOf(m *checkpoint.Manifest) claim {
	return claim{p.SnapshotName(archive.Moment{Position: m.End() - 1, Entry: m.Base.Index}), m.SealedFrom(m.FirstRecord())}
}

// firstConflict returns the first position that two claims put in different segments, or zero.
func (c claim) firstConflict(other claim) ledger.Position {
	for a, b := c.segments, other.segments; len(a) > 0 && len(b) > 0; {
		if first := max(a[0].First, b[0].First); first < min(a[0].End(), b[0].End()) && a[0].Ref != b[0].Ref {
			return first
		}
		if a[0].End() < b[0].End() {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return 0
}
