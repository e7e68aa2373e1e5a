package api

import (
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Protobuf passes over what it does not know, so an old reader would take a transaction for nothing, and compute
// wrong balances. A reader therefore gets only the kinds of record that its request says it understands.

// versionOf returns the least value of "understands" that covers a record.
func versionOf(r *ledger.Record) uint32 {
	switch kind := r.Op.Kind; {
	case isPartialAdjustment(r):
		return streamcodec.PartialVersion
	case r.Op.NamesParty():
		return streamcodec.PartiesVersion
	case kind.NeedsVersion7() || r.Remainder != nil:
		return streamcodec.AdjustVersion
	case kind > ledger.Transfer:
		return streamcodec.PaymentsVersion
	}
	return 0
}

func isPartialAdjustment(r *ledger.Record) bool {
	return r.Op.Kind == ledger.Adjust && r.Remainder != nil && r.Remainder.Partial
}

var knownAtVersion = map[uint32]string{
	streamcodec.PaymentsVersion: "transactions, holds, amendments and cuts",
	streamcodec.AdjustVersion:   "adjustments, the remainders of holds and guarded transactions",
	streamcodec.PartialVersion:  "partial remainders",
}

// checkUnderstood returns a failure if a reader does not understand one of the records, which may be nil.
func checkUnderstood(understands uint32, records ...*ledger.Record) *pb.Failure {
	for _, r := range records {
		if r != nil && understands < versionOf(r) {
			what := fmt.Sprintf("of the kind %q", r.Op.Kind)
			if isPartialAdjustment(r) {
				what = "an adjustment that lists only some of its hold's legs"
			} else if r.Op.NamesParty() {
				what = "one that involves a party"
			} else if r.Op.IsHold() && r.Remainder != nil {
				what = "a hold that has been adjusted"
			}
			return failf(pb.Reason_REASON_INVALID, "the record at position %d is %s, which this reader may not know: upgrade the reader, "+
				`or set "understands" to %d if it knows %s`, r.Position, what, versionOf(r), knownAtVersion[versionOf(r)])
		}
	}
	return nil
}

// atLeastPayments returns what the reader of a hold, a cut or a statement understands. Those calls came with cluster version 5.
func atLeastPayments(understands uint32) uint32 { return max(understands, streamcodec.PaymentsVersion) }

func checkHoldsUnderstood(understands uint32, holds []ledger.Record) *pb.Failure {
	for i := range holds {
		if f := checkUnderstood(atLeastPayments(understands), &holds[i]); f != nil {
			return f
		}
	}
	return nil
}

func checkLinesUnderstood(understands uint32, lines []history.Line) *pb.Failure {
	for i := range lines {
		if f := checkUnderstood(atLeastPayments(understands), &lines[i].Record); f != nil {
			return f
		}
	}
	return nil
}

// checkHoldAnswerUnderstood is checkUnderstood for what a read of holds shows.
func checkHoldAnswerUnderstood(understands uint32, answer *replica.Answer) *pb.Failure {
	for i, record := range answer.Operations {
		if f := checkUnderstood(atLeastPayments(understands), ifHold(record), answer.Endings[i]); f != nil {
			return f
		}
	}
	return nil
}

// atLeastAdjustments returns what the caller of Activity understands. That call came with cluster version 7.
func atLeastAdjustments(understands uint32) uint32 {
	return max(understands, streamcodec.AdjustVersion)
}
