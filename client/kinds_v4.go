package client

import (
	"slices"
	"strings"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// explainOldReplica replaces the failure of a replica that is too old to know a kind of operation or a verb.
// Such a replica calls the request invalid, although the client has validated it.
func explainOldReplica(b *batch, f *pb.Failure) *pb.Failure {
	if f.GetReason() != pb.Reason_REASON_INVALID {
		return f
	}
	if b.variant.verb >= pb.Verb_VERB_STATEMENT && strings.Contains(f.GetMessage(), "verb") {
		return &pb.Failure{Reason: pb.Reason_REASON_NOT_FINALIZED, Message: "this replica's build has no statements or past balances: upgrade every replica"}
	}
	firstPageOfCut := b.variant.verb == pb.Verb_VERB_READ_CUT && len(b.payload) == len(ID{})
	hasNewKind := slices.ContainsFunc(b.calls, func(c call) bool { return c.count > 0 && c.needs&needsVersion5 != 0 })
	if !hasNewKind && !firstPageOfCut && b.variant.verb != pb.Verb_VERB_HOLDS {
		return f
	}
	return &pb.Failure{
		Reason:  pb.Reason_REASON_NOT_FINALIZED,
		Message: "this replica's build has no transactions, holds, amendments or cuts: upgrade every replica, and then run `ledgerlog upgrade finalize`",
	}
}
