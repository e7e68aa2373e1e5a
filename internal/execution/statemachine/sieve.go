package statemachine

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/legacy"
	"github.com/ledgerlog/ledgerlog/internal/storage/kept"
)

// These constants choose only which ids cost disk space, and which new ids are refused. No value can make an id run twice.
const (
	// minIDsToClose is how many transfers of one segment must be dated in a second for that second to close.
	// One raw hash in 64 looks like a UUIDv7, but so many hardly ever share a second.
	minIDsToClose = 8
	// An id counts toward that number only if it is dated at most maxIDLead after its record, and at most maxIDLag
	// before. The first limit keeps a fast clock from closing the future. The second bounds the size of the set.
	maxIDLead = legacy.MaxIDLead
	maxIDLag  = 365 * 24 * time.Hour
)

// A sieve decides what one expired segment leaves: which seconds it closes, and which receipts it keeps.
// That depends on the segment alone. The sieve sees each record once.
type sieve struct {
	counts map[int64]int // of the transfers that count toward closing each second
	ahead  []secondRange // of the ids that are [datedAhead]
	dates  thinnedDates
	// dated has the receipts of the UUIDv7 ids that no second was known to cover when they came. A segment may have
	// over 100 MB of them. They are in pieces, because a collection stops every goroutine for as long as one slice is being copied.
	dated [][]datedReceipt
}

// datedPieceReceipts is the length of each piece of sieve.dated but the last.
const datedPieceReceipts = 4096

type datedReceipt struct {
	kept.Receipt
	closable bool
}

// A sieveShare is the part of a sieve's work, for one range of records, that can run beside other ranges.
type sieveShare struct {
	counts     map[int64]int  // as in the sieve, for this range alone
	ahead      map[int64]bool // likewise
	dates      thinnedDates   // likewise
	candidates []datedReceipt // in order of position, whether their ids are dated or not
	last       datedPosition  // the range's last record
	keepsCuts  bool           // see [thinnedDates.complete]

	// closing caches, by the low bits of a second, that the second has enough ids. Most ids are dated in a few seconds.
	closing [8]closingSecond

	skimmer ledger.Skimmer // working memory
	wanted  []int          // likewise

	// The last few candidates lack their digests. Their bodies are hashed a block later, while that block's accounts are
	// being loaded. A hash of bytes that have just been written would also stall, since it reads them in other pieces.
	bodies   []byte
	bodyEnds []int

	_ [128]byte // the workers' shares are neighbours, and must have no cache line in common
}

// A closingSecond is a second that has [minIDsToClose], and a second of the log at which an id of that date is neither ahead nor far behind.
type closingSecond struct{ second, recordedIn int64 }

func (s *sieveShare) reset() {
	s.counts, s.ahead, s.candidates = map[int64]int{}, map[int64]bool{}, s.candidates[:0]
	s.dates = thinnedDates{far: s.dates.far[:0]}
	s.bodies, s.bodyEnds = s.bodies[:0], s.bodyEnds[:0]
	for i := range s.closing {
		s.closing[i].second = -1
	}
}

// takeBlock takes the records that s.skimmer has just decoded. It reports false if one names an account that does not exist.
func (s *sieveShare) takeBlock(first ledger.Position, records []ledger.SkimmedRecord, accounts *ledger.Directory) bool {
	s.wanted = s.wanted[:0]
	for i := range records {
		if !s.covers(&records[i]) {
			s.wanted = append(s.wanted, i)
		}
	}
	if n := len(records); n > 0 {
		s.last = datedPosition{first + ledger.Position(n-1), records[n-1].Time}
	}
	s.skimmer.Warm(records, s.wanted, accounts)
	s.digestBodies()
	for _, i := range s.wanted {
		r := &records[i]
		op := s.skimmer.Expand(r, accounts)
		if op == nil {
			return false
		}
		s.bodies = op.Append(s.bodies)
		s.bodyEnds = append(s.bodyEnds, len(s.bodies))
		s.candidates = slices.Grow(s.candidates, 1)[:len(s.candidates)+1]
		c, key := &s.candidates[len(s.candidates)-1], r.ID
		if r.Party != 0 { // putting a ScopedID together stalls on store forwarding, for 40 ns in a server
			key = ledger.ScopedID{ID: r.ID, Party: r.Party}.Key()
		}
		c.ID, c.Space = key, uint16(r.Party)
		c.Position, c.Time, c.Outcome, c.closable = first+ledger.Position(i), r.Time, uint8(r.Outcome), !s.alwaysKeeps(r.Kind)
	}
	return true
}

// digestBodies completes the candidates. Call it after the last block.
func (s *sieveShare) digestBodies() {
	waiting, start := s.candidates[len(s.candidates)-len(s.bodyEnds):], 0
	for i, end := range s.bodyEnds {
		waiting[i].Digest, start = digestOf(s.bodies[start:end], waiting[i].Time), end
	}
	s.bodies, s.bodyEnds = s.bodies[:0], s.bodyEnds[:0]
}

// alwaysKeeps reports whether a kind of operation leaves a receipt even if its second closes.
func (s *sieveShare) alwaysKeeps(kind ledger.Kind) bool {
	return kind.IDNamesAccount() || kind == ledger.Cut && s.keepsCuts
}

// covers counts a record, and reports whether the record is sure to need no receipt. A count stops once it has closed its second.
func (s *sieveShare) covers(r *ledger.SkimmedRecord) bool {
	if r.Kind.EndsHold() {
		return true // the hold's own record has used the id
	}
	if kept.SectionOf((*[16]byte)(&r.ID)) != kept.Dated {
		return false
	}
	second := secondOf(r.ID)
	seen, cached := closingSecond{second, unixSecond(r.Time, 0)}, &s.closing[uint64(second)%uint64(len(s.closing))]
	if *cached == seen && !s.alwaysKeeps(r.Kind) {
		s.dates.latestMillis = max(s.dates.latestMillis, millisOf(r.ID))
		return true
	}
	s.dates.note(ledger.ScopedID{ID: r.ID, Party: r.Party}, r.Time)
	ahead := datedAhead(r.ID, r.Time)
	if ahead && r.Party == 0 {
		s.ahead[second] = true
	}
	if s.alwaysKeeps(r.Kind) || !DatedNear(r.ID, r.Time) {
		return false
	}
	s.counts[second]++
	closes := s.counts[second] >= minIDsToClose
	if closes && !ahead {
		*cached = seen
	}
	return closes
}

// take is given the segment's next share. It passes keep at once each receipt that can't be covered, and that no held receipt must precede.
func (s *sieve) take(share *sieveShare, keep func(*kept.Receipt)) {
	if s.counts == nil {
		s.counts = map[int64]int{}
	}
	for second, count := range share.counts {
		s.counts[second] += count
	}
	for second := range share.ahead {
		s.ahead = append(s.ahead, secondRange{second, second})
	}
	s.dates.latestMillis, s.dates.far = max(s.dates.latestMillis, share.dates.latestMillis), append(s.dates.far, share.dates.far...)
	for key, ranges := range share.dates.ofParties {
		s.dates.ofParties.add(key, ranges...)
	}
	for i := range share.candidates {
		if r := &share.candidates[i]; Dated(r.ID) && (r.closable || len(s.dated) > 0) {
			s.hold(*r)
		} else {
			keep(&r.Receipt)
		}
	}
}

func (s *sieve) hold(r datedReceipt) {
	if n := len(s.dated); n == 0 || len(s.dated[n-1]) == datedPieceReceipts {
		s.dated = append(s.dated, make([]datedReceipt, 0, min(n, 1)*datedPieceReceipts))
	}
	last := &s.dated[len(s.dated)-1]
	*last = append(*last, r)
}

// finish passes keep the receipts of the dated ids that the segment's closed seconds don't cover.
// It returns those seconds, and the seconds that had too few ids to close.
func (s *sieve) finish(keep func(*kept.Receipt)) (closed, sparse []secondRange) {
	for _, piece := range s.dated {
		for i := range piece {
			if r := &piece[i]; !r.closable || s.counts[secondOf(r.ID)] < minIDsToClose {
				keep(&r.Receipt)
			}
		}
	}
	for second, count := range s.counts {
		if count >= minIDsToClose {
			closed = append(closed, secondRange{second, second})
		} else {
			sparse = append(sparse, secondRange{second, second})
		}
	}
	return closed, sparse
}

// DatedNear reports whether an id is a UUIDv7 that could help to close its second, if its record were made at this Unix time in
// nanoseconds. Any other id is sure to leave a kept receipt, unless other ids close its second.
func DatedNear(id ledger.ID, at int64) bool {
	second := secondOf(id)
	return Dated(id) && unixSecond(at, -maxIDLag) <= second && second <= unixSecond(at, maxIDLead)
}

// datedAhead reports whether an id is a UUIDv7 from a fast clock. A date over maxIDLag ahead may be that of a hash: see [secondsCover].
func datedAhead(id ledger.ID, at int64) bool {
	second := secondOf(id)
	return Dated(id) && unixSecond(at, maxIDLead) <= second && second <= unixSecond(at, maxIDLag)
}

func unixSecond(nanoseconds int64, offset time.Duration) int64 {
	return nanoseconds/int64(time.Second) + int64(offset/time.Second)
}
