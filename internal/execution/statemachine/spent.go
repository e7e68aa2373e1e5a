package statemachine

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/kept"
)

// An id runs at most once. An operation gets the answer of the first row that applies to its id:
//
//	has a record or a kept receipt, with the same body    the first receipt
//	is a UUIDv7 in a closed second                        IDExpired
//	has a record or a kept receipt, with another body     IDConflict
//	may be [Forgotten], despite its caller's "after"      IDInDoubt
//	none of these                                         the operation runs
//
// Invariant: every record after [spentIDs.forgottenThrough] is still held, or has left a kept receipt, or is no opening and is
// dated in a closed second. No second reopens. So no clock and no constant can make an id run twice.
//
// The second row comes before the third because a conflict tells the caller to choose a new id, and the transfer may
// have run. An opening always leaves a receipt, so for an opening the third row comes first.
// Before [legacy.Rules.RefusesClosedOpenings], the second row does not apply to openings at all. Before [Rules.RefusesIDsInDoubt], there is no fourth row.
//
// An open hold counts as a record, whatever has expired: see [planExecutor.answerFromOpenHolds].

// firstIDMillis is the start of 2026, which is before any log was founded.
const firstIDMillis = 1_767_225_600_000

// spentIDs is what the state knows of expired ids, besides the kept receipts, which are part of history.
type spentIDs struct {
	closed  closedSeconds
	upgrade Upgrade
	// lostThroughMillis closes all dates from firstIDMillis to this Unix time, if history expired before the upgrade.
	lostThroughMillis int64
	// forgottenThrough is the last position whose id may have left no trace: it expired before the upgrade, or is past [Settings.RetainIDs].
	forgottenThrough ledger.Position
	// thinningOwedBytes is how much of the thinning under way no checkpoint has yet allowed time for.
	thinningOwedBytes int64
	// lastThinned is the last record that a thinning has read. It is zero before [legacy.Rules.DatesThinning].
	lastThinned datedPosition
	// sparse has the seconds in which thinned segments had too few ids to close them. Those seconds close once any
	// kept receipt has been dropped. It is empty before [legacy.Rules.DatesThinning].
	sparse closedSeconds
	// ahead has the seconds of the forgotten ids that were [datedAhead]. It is empty before [legacy.Rules.DatesThinning].
	ahead closedSeconds
	// keptAhead has the seconds that will join ahead when their receipts are dropped, in order of position.
	keptAhead []aheadGroup
	dates     thinnedDates
}

// A datedPosition is a record's position, and its time in Unix nanoseconds.
type datedPosition struct {
	position ledger.Position
	time     int64
}

func (s *spentIDs) encode() []byte {
	b := wire.AppendUvarints(nil, uint64(s.upgrade.LostThrough), uint64(s.upgrade.Age), uint64(s.lostThroughMillis), uint64(s.forgottenThrough))
	b = s.closed.append(binary.AppendVarint(b, s.thinningOwedBytes))
	hasDates := s.dates.latestMillis != 0
	if s.lastThinned.position != 0 || hasDates {
		b = s.sparse.append(wire.AppendUvarints(b, uint64(s.lastThinned.position), uint64(s.lastThinned.time)))
	}
	if len(s.ahead.pages) > 0 || len(s.keptAhead) > 0 || hasDates {
		b = s.ahead.append(b)
	}
	for i := range s.keptAhead {
		b = s.keptAhead[i].append(b)
	}
	if hasDates {
		b = s.dates.append(append(b, 0)) // no group has the position zero
	}
	return b
}

func decodeSpentIDs(b []byte) (s spentIDs, err error) {
	if len(b) == 0 {
		return s, nil // the checkpoint is of an earlier version
	}
	in := wire.NewReader(b)
	s = spentIDs{
		upgrade:           Upgrade{ledger.Position(in.Uvarint()), time.Duration(in.Uvarint())},
		lostThroughMillis: int64(in.Uvarint()),
		forgottenThrough:  ledger.Position(in.Uvarint()), thinningOwedBytes: in.Varint(), closed: readClosedSeconds(in),
	}
	if in.Len() > 0 {
		s.lastThinned = datedPosition{ledger.Position(in.Uvarint()), int64(in.Uvarint())}
		s.sparse = readClosedSeconds(in)
	}
	if in.Len() > 0 {
		s.ahead = readClosedSeconds(in)
	}
	for in.Len() > 0 && in.Err() == nil {
		if position := ledger.Position(in.Uvarint()); position != 0 {
			s.keptAhead = append(s.keptAhead, aheadGroup{position, readClosedSeconds(in)})
		} else {
			s.dates = readThinnedDates(in)
		}
	}
	if err := in.Finish(); err != nil {
		return s, fmt.Errorf("a checkpoint's closed seconds: %w", err)
	}
	return s, nil
}

// forgetsIDs reports whether [Settings.RetainIDs] has dropped any kept receipt.
func (s *spentIDs) forgetsIDs() bool { return s.forgottenThrough > s.upgrade.LostThrough }

// mayHaveLost reports whether an id that has run may have neither a record nor a kept receipt.
func (s *spentIDs) mayHaveLost(id ledger.ID) bool { return s.forgetsIDs() || s.closes(id) }

// closes reports whether an id is a UUIDv7 whose date is closed.
func (s *spentIDs) closes(id ledger.ID) bool {
	millis := millisOf(id)
	return millis <= s.lostThroughMillis && millis >= firstIDMillis && Dated(id) || s.closed.covers(id)
}

// refuseIfClosed applies the second row of the rule. It is given the answer of the first and third, or the zero receipt.
func (s *spentIDs) refuseIfClosed(op *ledger.Op, receipt *ledger.Receipt, rules *Rules) {
	if !s.closes(op.ID) {
		return
	}
	exempt := op.Kind.IDNamesAccount() && (receipt.Outcome != 0 || !rules.RefusesClosedOpenings)
	if !exempt && !receipt.Duplicate {
		*receipt = ledger.Receipt{Outcome: ledger.IDExpired}
	}
}

// A firstUse is what history holds of the operation that used an id. If that is only a kept
// receipt, the operation has its id and nothing else.
type firstUse struct {
	ledger.StoredRecord
	digest uint32 // of a kept receipt
}

// A foundUse is what a look-up keeps of a [firstUse], once that has been expanded.
type foundUse struct {
	ledger.Record
	digest   uint32
	openHold bool // the record is from the table of open holds
}

func (f *firstUse) found() *foundUse { return &foundUse{Record: f.Record, digest: f.digest} }

// keptID returns the id of a kept receipt, which stores the key.
func keptID(r *kept.Receipt) ledger.ScopedID {
	party := ledger.Party(r.Space)
	return ledger.ScopedID{ID: ledger.ScopedID{ID: r.ID, Party: party}.Key(), Party: party}
}

func keptUse(r *kept.Receipt) (use firstUse) {
	id := keptID(r)
	use.Record = ledger.Record{Position: r.Position, Time: r.Time, Outcome: ledger.Outcome(r.Outcome), Op: ledger.Op{ID: id.ID, Party: id.Party}}
	use.digest = r.Digest
	return use
}

// bodyDigest tells a retry from another use of its id. One other use in four billion is taken for
// a retry, which moves no money either. The record's time is the seed, so no client can plan such a collision.
func bodyDigest(op *ledger.Op, time int64) uint32 {
	var buffer [128]byte
	return digestOf(op.Append(buffer[:0]), time)
}

func digestOf(body []byte, time int64) uint32 { return uint32(xxh3.HashSeed(body, uint64(time))) }

// answer returns the receipt for an expanded operation that has the same id.
func (f *firstUse) answer(op *ledger.Op) ledger.Receipt { return answerFrom(&f.Record, f.digest, op) }

func (f *foundUse) answer(op *ledger.Op) ledger.Receipt { return answerFrom(&f.Record, f.digest, op) }

func answerFrom(r *ledger.Record, digest uint32, op *ledger.Op) ledger.Receipt {
	first := r.Receipt()
	if r.Op.Kind == 0 {
		return first.ForUsedID(digest == bodyDigest(op, r.Time))
	}
	return first.ForUsedID(op.Equal(&r.Op))
}
