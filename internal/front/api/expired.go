package api

import (
	"errors"
	"math"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Two answers say that an operation may have run: "id expired", after which it never will, and "id in doubt", after which it
// still can. A caller that does not know such an answer would take it for a decline, or for "absent", and pay again with
// a new id. So the answer goes as a receipt or a record only to a caller that accepts it. Any other caller gets a failure.

// An acceptance says which of those answers a caller knows.
type acceptance struct{ expired, inDoubt bool }

func acceptanceOf(acceptsExpired bool, understands uint32) acceptance {
	return acceptance{acceptsExpired, acceptsExpired && understands >= streamcodec.DoubtVersion}
}

// firstRefused returns the index of an item whose outcome the caller does not know, or -1.
// An id in doubt comes first, since "id expired" would speak for the whole call.
func (a acceptance) firstRefused(count int, outcome func(i int) ledger.Outcome) (first int) {
	first = -1
	for i := range count {
		switch outcome := outcome(i); {
		case outcome == ledger.IDInDoubt && !a.inDoubt:
			return i
		case outcome == ledger.IDExpired && !a.expired && first < 0:
			first = i
		}
	}
	return first
}

func expiredFailure(reason pb.Reason, format string, args ...any) *pb.Failure {
	f := failf(reason, format+": "+streamcodec.ExpiredAdvice, args...)
	f.IdExpired = true
	return f
}

func doubtFailure(reason pb.Reason, format string, args ...any) *pb.Failure {
	f := failf(reason, format+": "+streamcodec.DoubtAdvice, args...)
	f.IdInDoubt = true
	return f
}

// resultFailure returns the failure of a write, given the backend's result, or nil.
func resultFailure(since ledger.Position, accepts acceptance, receipts []ledger.Receipt, err error) *pb.Failure {
	if since != 0 && errors.Is(err, replica.ErrStale) {
		return doubtFailure(pb.Reason_REASON_STALE, "the cluster has forgotten some ids after position %d", since-1)
	}
	if err != nil {
		return writeFailure(err)
	}
	const unknown, batch = pb.Reason_REASON_OUTCOME_UNKNOWN, "this batch has committed, but for the ids that may have run before; "
	switch first := accepts.firstRefused(len(receipts), func(i int) ledger.Outcome { return receipts[i].Outcome }); {
	case first < 0:
		return nil
	case receipts[first].Outcome == ledger.IDInDoubt && len(receipts) == 1:
		return doubtFailure(unknown, "the cluster may have forgotten the id")
	case receipts[first].Outcome == ledger.IDInDoubt:
		return doubtFailure(unknown, batch+"set accepts_expired, and understands to %d, to get its receipts. The cluster may have forgotten the id of operation %d",
			streamcodec.DoubtVersion, first)
	case len(receipts) == 1:
		return expiredFailure(unknown, "the id is dated in expired history")
	default:
		return expiredFailure(unknown, batch+"set accepts_expired to get its receipts. The id of operation %d is dated in expired history", first)
	}
}

// lookupFailure returns the failure for a look-up whose caller cannot take one of its records, or nil.
func (s *Server) lookupFailure(records []*ledger.Record, accepts acceptance, acceptsKept bool) (f *pb.Failure) {
	i := accepts.firstRefused(len(records), func(i int) ledger.Outcome {
		if records[i] == nil {
			return 0
		}
		return records[i].Outcome
	})
	if i < 0 && !acceptsKept {
		i = slices.IndexFunc(records, func(r *ledger.Record) bool { return r != nil && r.Expired() })
	}
	if i < 0 {
		return nil
	}
	switch id := streamcodec.FormatID(records[i].Op.ID); records[i].Outcome {
	case ledger.IDInDoubt:
		f = doubtFailure(pb.Reason_REASON_EXPIRED, "the cluster may have forgotten the id %s", id)
	case ledger.IDExpired:
		f = expiredFailure(pb.Reason_REASON_EXPIRED, "id %s is dated in expired history", id)
	default:
		f = failf(pb.Reason_REASON_EXPIRED, "id %s ran at position %d, and only its receipt is kept: set accepts_expired to get it", id, records[i].Position)
	}
	f.Oldest = s.state.Status().Oldest
	return f
}

// doubtOnStream adapts a failure to the batch stream, whose checksum does not cover id_in_doubt. An earlier Go client takes
// STALE for "not committed" or "will never run", and drops the message of EXPIRED. So it gets reasons that it cannot misread.
func doubtOnStream(f *pb.Failure, verb pb.Verb, understands uint32) *pb.Failure {
	switch {
	case !f.GetIdInDoubt():
		return f
	case understands >= streamcodec.DoubtVersion:
		return &pb.Failure{Reason: f.GetReason(), Message: f.GetMessage(), Oldest: f.GetOldest()}
	case verb == pb.Verb_VERB_SUBMIT:
		return failf(pb.Reason_REASON_OUTCOME_UNKNOWN, "%s", f.GetMessage())
	}
	return failf(pb.Reason_REASON_INVALID, "this client is too old for the look-up's answer, which is that %s", f.GetMessage())
}

// sinceAfter returns the [replica.Write.Since] for a value of "after".
func sinceAfter(after uint64) ledger.Position {
	return ledger.Position(min(after, math.MaxUint64-1) + 1)
}

// lookupSince is [sinceAfter] for an "after" that may be nil, as a look-up's may.
func lookupSince(after *uint64) ledger.Position {
	if after == nil {
		return 0
	}
	return sinceAfter(*after)
}
