package statemachine

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// thinnedDates bound the dates of the UUIDv7 ids of thinned records. Each such id is dated at or before latestMillis,
// or is [datedAhead], or has its second in far. So a UUIDv7 with any other date has never been thinned, and needs no "after".
//
// Thinning before [Rules.RefusesIDsInDoubt] noted no such dates. For those records the bounds trust the clients' clocks.
type thinnedDates struct {
	latestMillis int64 // in Unix time; zero until a checkpoint has had that rule
	far          secondsCover
	// ofParties stands in for ahead and far, for the ids of parties. So one party's wrong clock puts no other's ids in doubt.
	ofParties partyDates
	// complete says that all thinning has been under [Rules.DoubtsUnnotedDates], and that nothing was lost before. So every
	// date is noted, and every cut has left a kept receipt. The field never changes during a thinning.
	complete bool
}

// note takes in the id of a record that has a time in Unix nanoseconds. It leaves the covers unsorted, until [thinnedDates.with].
func (d *thinnedDates) note(scoped ledger.ScopedID, at int64) {
	id := scoped.ID
	switch second := secondOf(id); {
	case Dated(id) && scoped.Party != 0 && second >= unixSecond(at, maxIDLead):
		own := coverKey{scoped.Party, nearDates}
		if second > unixSecond(at, maxIDLag) {
			own.kind = farDates
		}
		d.ofParties.add(own, secondRange{second, second})
		d.ofParties.add(coverKey{scoped.Party, mixedDates}, secondRange{second, second}) // the rules at the thinning's end choose
	case !Dated(id) || datedAhead(id, at):
	case second > unixSecond(at, maxIDLag):
		d.far = append(d.far, secondRange{second, second})
	default:
		d.latestMillis = max(d.latestMillis, millisOf(id))
	}
}

func (d *thinnedDates) with(more thinnedDates) thinnedDates {
	return thinnedDates{max(d.latestMillis, more.latestMillis), d.far.with(more.far), d.ofParties.with(more.ofParties), d.complete}
}

// under returns the dates of a thinning, with only the kinds of cover that some rules keep.
func (d thinnedDates) under(rules *Rules) thinnedDates {
	d.ofParties = maps.Clone(d.ofParties)
	maps.DeleteFunc(d.ofParties, func(key coverKey, _ secondsCover) bool { return (key.kind == mixedDates) == rules.SplitsPartyDates })
	return d
}

// beginThinnedDates runs at each checkpoint. It has no need of an upgrade's entry, which a restore does not replay.
func (s *replicatedState) beginThinnedDates() {
	if !s.rules().RefusesIDsInDoubt {
		return
	}
	history := s.history.Snapshot()
	dates, lastExpired := &s.spent.dates, history.FirstRecord()-1
	if dates.latestMillis == 0 {
		dates.latestMillis = nothingThinned
		if lastExpired > s.spent.upgrade.LostThrough {
			dates.latestMillis = s.spent.boundThinnedMillis(s.rules(), s.applied.Time)
		}
	}
	if s.rules().DoubtsUnnotedDates && lastExpired == 0 && s.thinning == nil {
		dates.complete = true
	}
}

// nothingThinned is [thinnedDates.latestMillis] until some UUIDv7 may have been thinned.
const nothingThinned = 1

// latestThinnedMillis returns [thinnedDates.latestMillis], or else a bound on it, given the log's time in Unix nanoseconds.
func (s *spentIDs) latestThinnedMillis(rules *Rules, now int64) int64 {
	if s.dates.latestMillis != 0 {
		return s.dates.latestMillis
	}
	return s.boundThinnedMillis(rules, now)
}

// boundThinnedMillis bounds the dates that thinning has not noted, if the clients' clocks were right.
func (s *spentIDs) boundThinnedMillis(rules *Rules, now int64) int64 {
	thinnedAt := cmp.Or(s.lastThinned.time, now-int64(rules.MinThinningAge))
	return max(time.Unix(0, thinnedAt).Add(min(maxIDLead, rules.MinThinningAge)).UnixMilli(), 1)
}

func (d *thinnedDates) checkWord() uint64 {
	word := uint64(d.latestMillis)
	if d.complete {
		word = ^word
	}
	for _, r := range d.far {
		word ^= uint64(r.first) ^ uint64(r.last)<<24
	}
	for key, cover := range d.ofParties {
		for _, r := range cover {
			word ^= bits.RotateLeft64(key.number(), 48) ^ uint64(r.first) ^ uint64(r.last)<<12
		}
	}
	return word
}

func (d *thinnedDates) append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(d.latestMillis)), uint64(len(d.far)))
	for _, r := range d.far {
		b = wire.AppendUvarints(b, uint64(r.first), uint64(r.last))
	}
	for _, key := range slices.SortedFunc(maps.Keys(d.ofParties), func(a, b coverKey) int { return cmp.Compare(a.number(), b.number()) }) {
		for _, r := range d.ofParties[key] {
			b = wire.AppendUvarints(b, key.number(), uint64(r.first), uint64(r.last))
		}
	}
	if d.complete {
		b = append(b, 0) // no party has the number zero
	}
	return b
}

// readThinnedDates reads all that is left.
func readThinnedDates(in *wire.Reader) (d thinnedDates) {
	d.latestMillis = int64(in.Uvarint())
	for range in.Count(2) {
		d.far = append(d.far, secondRange{int64(in.Uvarint()), int64(in.Uvarint())})
	}
	for in.Len() > 0 && in.Err() == nil {
		if number := in.Uvarint(); number != 0 {
			d.ofParties.add(coverKey{ledger.Party(number), coverKind(number >> 16)}, secondRange{int64(in.Uvarint()), int64(in.Uvarint())})
		} else {
			d.complete = true
		}
	}
	return d
}

// partyDates has the seconds of each party's thinned ids that were dated ahead of their records.
// Snapshots share the map, so only a map that is still being made may change.
type partyDates map[coverKey]secondsCover

// A coverKey names one of a party's covers.
type coverKey struct {
	party ledger.Party
	kind  coverKind
}

func (k coverKey) number() uint64 { return uint64(k.kind)<<16 | uint64(k.party) }

// A coverKind says which dates a cover has. A cover fills gaps, and the gap from a fast clock's date to that of a raw hash
// includes the present. So those two kinds of date are kept apart.
type coverKind uint8

const (
	mixedDates coverKind = iota // both, before [Rules.SplitsPartyDates]
	nearDates                   // at most maxIDLag ahead
	farDates
)

func (d partyDates) covers(party ledger.Party, second int64) bool {
	return d[coverKey{party, mixedDates}].covers(second) || d[coverKey{party, nearDates}].covers(second) || d[coverKey{party, farDates}].covers(second)
}

// add leaves the cover's ranges unsorted.
func (d *partyDates) add(key coverKey, ranges ...secondRange) {
	if *d == nil {
		*d = partyDates{}
	}
	(*d)[key] = append((*d)[key], ranges...)
}

func (d partyDates) with(more partyDates) partyDates {
	if len(more) == 0 {
		return d
	}
	all := partyDates{}
	maps.Copy(all, d)
	for key, ranges := range more {
		all[key] = d[key].with(ranges)
	}
	return all
}

// maxCoverRanges bounds a [secondsCover] to under a kilobyte.
const maxCoverRanges = 64

// A secondsCover is an immutable superset of some seconds, as sorted and disjoint ranges. It is exact for a few spells of a wrong
// clock. Beyond those it fills its narrowest gaps, since one raw hash in 64 looks like a UUIDv7, and an exact set would grow for ever.
type secondsCover []secondRange

func (c secondsCover) covers(second int64) bool {
	i := sort.Search(len(c), func(i int) bool { return c[i].last >= second })
	return i < len(c) && c[i].first <= second
}

// with returns a cover that also has some ranges, in any order.
func (c secondsCover) with(more []secondRange) secondsCover {
	if len(more) == 0 {
		return c
	}
	all := joinRanges(slices.Concat(c, more), 0)
	if len(all) > maxCoverRanges {
		gaps := make([]int64, len(all)-1)
		for i := range gaps {
			gaps[i] = all[i+1].first - all[i].last - 1
		}
		slices.Sort(gaps)
		all = joinRanges(all, gaps[len(gaps)-maxCoverRanges])
	}
	return slices.Clone(all)
}
