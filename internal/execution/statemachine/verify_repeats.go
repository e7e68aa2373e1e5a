package statemachine

import (
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

const (
	// maxAuditedIDs bounds a [repeatFinder] to about 200 MB.
	maxAuditedIDs = 4 << 20
	// maxReportedRepeats keeps a report readable.
	maxReportedRepeats = 10
)

// A repeatFinder checks that no id has run twice among a checkpoint's records and kept receipts. In a long
// history it checks a sample, which it chooses by the ids' hashes, so that the sample has all of an id's runs or none.
type repeatFinder struct {
	// from is the first position that is known to have [Rules.RefusesIDsInDoubt]. A restored log may hold both runs of an id from before.
	from    ledger.Position
	oneIn   uint64
	ranAt   map[ledger.ScopedID]ledger.Position
	repeats []string
}

func newRepeatFinder(m *checkpoint.Manifest) (*repeatFinder, error) {
	f, ids := &repeatFinder{from: math.MaxUint64, ranAt: map[ledger.ScopedID]ledger.Position{}}, uint64(m.End()-m.FirstRecord())
	for _, thinned := range m.Thinned() {
		ids += uint64(thinned.Kept.Count())
	}
	f.oneIn = ids/maxAuditedIDs + 1
	timeline, err := TimelineOf(m)
	release := ThisRelease()
	for _, terms := range timeline {
		if release.At(min(terms.Version, release.Stored().Newest)).RefusesIDsInDoubt {
			f.from = min(f.from, terms.Position+1)
		}
	}
	return f, err
}

// note takes in one run of an id. Runs may come in any order.
func (f *repeatFinder) note(id ledger.ScopedID, at ledger.Position) {
	if xxh3.Hash(id.ID[:])%f.oneIn != 0 {
		return
	}
	if other := f.ranAt[id]; other != 0 && max(other, at) >= f.from && len(f.repeats) < maxReportedRepeats {
		f.repeats = append(f.repeats, fmt.Sprintf("id %v has run twice, at positions %d and %d", id, min(other, at), max(other, at)))
	}
	f.ranAt[id] = at
}
