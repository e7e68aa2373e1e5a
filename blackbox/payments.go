package main

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/blackbox/books"
	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file has the rules on transactions, holds, amendments, writers and cuts. The model is in books/.

// adminName is the name of the certificate with the admin role.
const adminName = "admin"

// checkPayments replays the whole log in the books, and checks each read at the position that it named.
func (k *checker) checkPayments() {
	b, log := books.New(), k.log
	b.Partial = k.Shared
	var cuts []Cut
	versionAt := k.versionsByPosition()
	replayTo := func(position uint64) {
		for ; len(log) > 0 && log[0].Position <= position; log = log[1:] {
			if r := k.enter(b, log[0], versionAt(log[0].Position)); r.Kind == books.Cut && r.Outcome == books.Applied {
				cuts = append(cuts, Cut{Position: r.Position, Own: hashOf(b.Contents())})
			}
		}
	}
	for _, c := range slices.SortedFunc(slices.Values(k.answers), func(a, b *Call) int { return cmp.Compare(a.Position, b.Position) }) {
		replayTo(c.Position)
		switch c.Kind {
		case balance:
			if want, exists := b.Account(idOf(c.Op.ID)); c.Found != exists || want != c.account() {
				k.failAt(c.End, "wrong-read", "%+v should show %+v", *c, want)
			}
		case getHold:
			k.checkHold(c, b.Hold(idOf(c.Op.ID)), b.Remainder(idOf(c.Op.ID)))
		}
	}
	replayTo(math.MaxUint64)
	k.checkCuts(cuts)
	k.checkOpenHoldsKeepTheirIDs(b)
}

// versionsByPosition returns a function that gives the cluster version at a position, or zero if an upgrade leaves that in doubt.
func (k *checker) versionsByPosition() func(uint64) int {
	var firsts, lasts []uint64
	for _, spell := range k.Versions {
		first, last := uint64(math.MaxUint64), uint64(math.MaxUint64)
		sentSince := func(e Entry) bool {
			w := k.writes[e.Op.ID]
			return spell.From == 0 || w != nil && w.sent >= spell.From
		}
		if i := slices.IndexFunc(k.log, sentSince); i >= 0 {
			first = k.log[i].Position
		}
		if spell.Until != never {
			last = k.known(spell.Until)
		}
		firsts, lasts = append(firsts, first), append(lasts, last)
	}
	return func(position uint64) int {
		for i, spell := range k.Versions {
			if firsts[i] <= position && position <= lasts[i] {
				return spell.Version
			}
		}
		return 0
	}
}

func (k *checker) enter(b *books.Books, e Entry, version int) *books.Record {
	r, terms := e.booked(), books.Terms{Admin: e.Writer == adminName, Version: version, MaxAccounts: books.Unknown} // that limit has a rule of its own
	if k.Retention > 0 {
		terms.Oldest = k.log[sort.Search(len(k.log)-1, func(i int) bool { return k.log[i].Time > e.Time-int64(k.Retention) })].Position
	}
	k.tested["records of kind "+string(r.Kind)]++
	if err := b.Enter(r, terms); err != nil && r.Kind == books.Expiry {
		k.fail("expiry", "%v: %+v", err, e)
	} else if err != nil {
		k.fail("replay", "%v: %+v", err, e)
	}
	k.addLines(b, r, e)
	k.tested["writer"]++
	if e.Party != 0 && !e.Op.byCluster() && e.Writer != bankName(e.Party) || e.Party == 0 && isBank(e.Writer) {
		k.fail("writer", "%+v is not in its writer's space of ids", e)
	}
	writers := []string{""}
	if w := k.writes[e.Op.ID]; w != nil {
		writers = w.callers
	}
	if !slices.Contains(writers, e.Writer) {
		k.fail("writer", "%+v can have been written only by %q", e, writers)
	}
	return r
}

// at returns the entry at a position, or nothing.
func (k *checker) at(position uint64) Entry {
	if i, ok := slices.BinarySearchFunc(k.log, position, func(e Entry, p uint64) int { return cmp.Compare(e.Position, p) }); ok {
		return k.log[i]
	}
	return Entry{}
}

// checkHold checks an answer to GetHold. Only an ended hold may lack a record, and only one that may have expired.
func (k *checker) checkHold(c *Call, want books.Ending, remainder *books.Remainder) {
	k.tested["hold"]++
	hold, end, gotEnd := k.at(want.Hold), k.at(want.End), *cmp.Or(c.Ending, new(Entry))
	switch {
	case want.End == 0 && want.Hold != 0 && k.Retention > 0 && c.Start-k.writtenAt(hold) > k.Retention:
		k.tested["open holds after retain_age"]++
	case want.End != 0 && c.Ending == nil && !c.Found:
		k.checkExpiry(c.Via, end.Position+1, c.End)
		return
	case want.End != 0 && c.Entry.Op.Body == "":
		k.checkExpiry(c.Via, hold.Position+1, c.End)
		hold = c.Entry
	}
	if remainder != nil && c.Found && remainder.Equal(c.Entry.booked().Remainder) {
		k.tested["adjusted holds"]++
		hold.Details = c.Entry.Details
	} else if remainder != nil {
		k.failAt(c.End, "hold", "%+v should show the remainder %+v", *c, *remainder)
	}
	if c.Entry != hold || gotEnd != end {
		k.failAt(c.End, "hold", "%+v has the end %+v, but the log has %+v and %+v", *c, gotEnd, hold, end)
	}
}

// checkOpenHoldsKeepTheirIDs checks that nobody was told "unknown, expired" about a hold that was certainly open.
// Another body with the hold's id is another operation, which the rule `expired` judges.
func (k *checker) checkOpenHoldsKeepTheirIDs(b *books.Books) {
	for i := range k.Calls {
		if c := &k.Calls[i]; c.Error == idExpired && c.Kind != conflict {
			if h := b.Hold(books.Key(idOf(c.Op.ID), books.Party(k.byID[c.Op.ID].Party))); h.Hold != 0 && (h.End == 0 || k.notBefore[h.End] > c.End) {
				k.failAt(c.End, "hold", "%+v is about a hold that was open", *c)
			}
		}
	}
}

// checkCuts checks each read of a cut against the log's cuts, and against the other reads.
func (k *checker) checkCuts(cuts []Cut) {
	digests := map[uint64][32]byte{0: {}}
	agrees := func(position uint64, digest [32]byte) bool {
		if _, seen := digests[position]; !seen {
			digests[position] = digest
		}
		return digests[position] == digest
	}
	for i := range k.Calls {
		c := &k.Calls[i]
		if c.Kind != readCut {
			continue
		}
		n := slices.IndexFunc(cuts, func(cut Cut) bool { return cut.Position == k.byID[c.Op.ID].Position })
		switch c.Error {
		case "":
			k.tested["cut"]++
			if n < 0 || c.Cut.Position != cuts[n].Position || c.Cut.Own != cuts[n].Own {
				k.failAt(c.End, "cut", "%+v does not have the accounts and holds of %+v", *c, k.byID[c.Op.ID])
			} else if previous := append([]Cut{{}}, cuts...)[n].Position; !k.Shared && c.Cut.PreviousPosition != previous {
				k.failAt(c.End, "cut", "%+v follows the cut at %d, and says that it follows one at %d", *c, previous, c.Cut.PreviousPosition)
			} else if !agrees(c.Cut.Position, c.Cut.Digest) || !agrees(c.Cut.PreviousPosition, c.Cut.PreviousDigest) {
				k.failAt(c.End, "cut", "%+v has a digest that differs from an earlier read's", *c)
			}
		case pb.Reason_REASON_NOT_FOUND.String():
			if n >= 0 && cuts[n].Position <= k.known(c.Start) {
				k.failAt(c.End, "cut", "%+v did not find the cut at position %d", *c, cuts[n].Position)
			}
		case pb.Reason_REASON_EXPIRED.String():
			k.tested["cuts that are no longer kept"]++
			replaced := n+keptCuts < len(cuts) && k.notBefore[cuts[n+keptCuts].Position] <= c.End
			if !k.Shared && (n >= 0 && !replaced || n < 0 && !k.mayExpire(c)) {
				k.failAt(c.End, "cut", "%+v was told that its cut is not among the latest %d", *c, keptCuts)
			}
		}
	}
}
