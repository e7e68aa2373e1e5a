package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// ErrMixed reports a bucket that has objects of two branches of a log.
var ErrMixed = errors.New("the bucket also has objects of a copy of the cluster; move the copy's objects away, or restore to an earlier position")

// A claim is a segment that one object of the archive says the log has.
type claim struct {
	object string
	checkpoint.Sealed
}

// A witness is a snapshot, which has the hashes of its branch's segments.
type witness struct {
	object string
	hashes *checkpoint.Index
	forks  []statemachine.Predecessor
}

// checkOneBranch returns [ErrMixed] if the objects around the way to the target give two histories of a position that is kept.
// Every replica seals the same segments, so only a copy of the cluster can have written the second history. Nothing in a bucket
// says which of the two is wanted. An object that the restore does not need, and cannot read, contradicts nothing.
func (p *Plan) checkOneBranch(ctx context.Context, snapshots []archive.Moment, maxFrom ledger.Position) error {
	base, err := witnessOf(ctx, p.baseIn, p.base)
	if err != nil {
		return err
	}
	last, err := base.hashes.At(p.From)
	if err != nil {
		return err
	}
	start := claim{base.object, last}
	var claims []claim
	if !last.IsBlank() {
		claims = append(claims, start)
	}
	for _, r := range p.Overlapping(archive.Range{First: p.From, Last: p.From}) {
		if s, err := p.Segment(ctx, r); err == nil && p.baseIsOwn {
			claims = append(claims, p.claimOf(s))
		}
	}
	for _, s := range p.redone {
		claims = append(claims, p.claimOf(s))
	}
	for _, w := range append(p.laterWitnesses(ctx, snapshots, maxFrom), base) {
		for _, c := range claims {
			if contradicted, err := w.contradicts(c); contradicted {
				return errMixed(w.object, c.object, c.First)
			} else if archive.IsLost(err) {
				break
			} else if err != nil {
				return err
			}
		}
	}
	if err := p.checkChain(start); err != nil {
		return err
	}
	if n := len(p.redone); n > 0 { // the chain ties the earlier segments to the last
		last := p.redone[n-1]
		if _, err := p.own.Earlier(archive.Relative{Log: last.Log, Shared: last.Last}).OutsideGaps(ctx, []archive.Range{last.Range}); err != nil && !archive.IsLost(err) {
			return err
		}
	}
	return ctx.Err()
}

// confirmTime resolves a target's time again, now without a copy's segments, whose times say nothing of the log's.
func (p *Plan) confirmTime(ctx context.Context, to archive.Target) (err error) {
	if to.Time.IsZero() {
		return nil
	}
	p.point, err = p.own.Resolve(ctx, to)
	if errors.Is(err, archive.ErrForked) {
		object, _ := errors.AsType[*archive.ObjectError](err)
		return fmt.Errorf("the newest snapshot contradicts %s: %w", object.Name, ErrMixed)
	} else if err != nil {
		return err
	}
	next, err := p.nextSegments(ctx, p.point.Position)
	if len(next) > 1 {
		return errMixed(p.SegmentName(next[0].Range), p.SegmentName(next[1].Range), next[0].First)
	} else if archive.IsLost(err) {
		return nil // findTerms decides whether the restore needs that object
	}
	return err
}

// nextSegments returns the segments that begin just after a position, without those that the newest snapshot shows to be a copy's.
func (p *Plan) nextSegments(ctx context.Context, after ledger.Position) (next []archive.Segment, _ error) {
	for _, r := range p.Overlapping(archive.Range{First: after + 1, Last: after + 1}) {
		if r.First <= after {
			continue
		}
		if s, err := p.own.Segment(ctx, r); err == nil {
			next = append(next, s)
		} else if !errors.Is(err, archive.ErrForked) {
			return nil, err
		}
	}
	return next, nil
}

func errMixed(one, other string, at ledger.Position) error {
	return fmt.Errorf("%s and %s have different segments at position %d: %w", one, other, at, ErrMixed)
}

// laterWitnesses returns the next snapshot after the target, which before cluster version 7 lists the most,
// and the newest, which is the least likely to be of a short-lived copy.
func (p *Plan) laterWitnesses(ctx context.Context, snapshots []archive.Moment, maxFrom ledger.Position) (witnesses []witness) {
	later := slices.DeleteFunc(slices.Clone(snapshots), func(at archive.Moment) bool { return at.Position <= p.Target || at.Position > maxFrom })
	if len(later) == 0 {
		return nil
	}
	for _, at := range slices.Compact([]archive.Moment{later[0], later[len(later)-1]}) {
		if _, m, err := p.ManifestAt(ctx, at); err != nil {
			continue
		} else if w, err := witnessOf(ctx, p.Archive, m); err == nil {
			witnesses = append(witnesses, w)
		}
	}
	return witnesses
}

func witnessOf(ctx context.Context, in archive.Archive, m *checkpoint.Manifest) (witness, error) {
	settings, err := statemachine.DecodeSettings(m.Settings)
	name := in.SnapshotName(archive.Moment{Position: m.End() - 1, Entry: m.Base.Index})
	return witness{name, in.IndexOf(ctx, m), settings.Predecessors()}, err
}

// contradicts allows for a salvage, after which the earlier log may have ended a segment at the last shared position.
func (w witness) contradicts(c claim) (bool, error) {
	if verdict, err := w.hashes.Judge(c.Sealed); verdict != checkpoint.Foreign {
		return false, err
	}
	own, err := w.hashes.At(c.First)
	endsAtFork := slices.ContainsFunc(w.forks, func(fork statemachine.Predecessor) bool { return fork.Position == c.Last() })
	return !endsAtFork || own.First != c.First || own.Last() <= c.Last(), err
}

// checkChain returns [ErrMixed] unless each segment that is redone follows the one before it. It is given the snapshot's last segment.
func (p *Plan) checkChain(last claim) error {
	next := p.From + 1
	for _, s := range p.redone {
		if s.First != next || !last.IsBlank() && s.FollowsAnother(last.Fingerprint) {
			return errMixed(last.object, p.claimOf(s).object, min(s.First, next-1))
		}
		last, next = p.claimOf(s), s.Last+1
	}
	return nil
}

func (p *Plan) claimOf(s archive.Segment) claim {
	return claim{p.holderOf(s).SegmentName(s.Range), s.Sealed()}
}

// ownParts returns those of some parts, in order, that are of the branch that has a tip's newest snapshot. That snapshot's hashes judge
// a segment, or else the segment before it. Where two branches begin after the snapshot, it stops, and says so in an [ErrMixed].
func (t *tip) ownParts(ctx context.Context, parts []part) (own []part, mixed, _ error) {
	hashes := t.IndexOf(ctx, t.newest())
	foreign := map[checkpoint.Fingerprint]bool{}
	var last part // that is unlisted
	for _, p := range parts {
		if p.lost != nil {
			own = append(own, p)
			continue
		}
		verdict, err := hashes.Judge(p.segment.Sealed())
		followsForeign := foreign[p.segment.Previous]
		if err == nil && verdict == checkpoint.Unlisted && !followsForeign {
			followsForeign, err = hashes.Contradicts(p.segment.Previous)
		}
		switch {
		case err != nil && !archive.IsLost(err):
			return nil, nil, err
		case verdict == checkpoint.Foreign || verdict == checkpoint.Unlisted && followsForeign:
			foreign[p.segment.Anchor()] = true
		case verdict == checkpoint.Listed:
			own = append(own, p)
		case p.First <= last.Last || last.Last != 0 && p.segment.FollowsAnother(last.segment.Anchor()):
			own = slices.DeleteFunc(own, func(q part) bool { return q.Last >= min(last.First, hashes.End()) })
			return own, errMixed(last.in.SegmentName(last.segment.Range), p.in.SegmentName(p.segment.Range), min(p.First, last.Last)), nil
		default:
			own, last = append(own, p), p
		}
	}
	return own, nil, nil
}
