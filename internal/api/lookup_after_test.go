package api_test

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/api"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestALookUpAfterAPositionThatTheLogLacksIsRefused(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	c, id, after := d.grpc(nil), named("rent"), new(uint64(12))
	_, err := c.Lookup(t.Context(), connect.NewRequest(&pb.LookupRequest{Id: "rent", After: after}))
	d.wantReason(err, pb.Reason_REASON_WRONG_LOG)
	_, err = c.BatchLookup(t.Context(), connect.NewRequest(&pb.BatchLookupRequest{Ids: []string{"rent"}, After: after}))
	d.wantReason(err, pb.Reason_REASON_WRONG_LOG)
	answer := d.ask(d.bare(), &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_LOOKUPS, Payload: id[:], After: after})
	if answer.GetFailure().GetReason() != pb.Reason_REASON_WRONG_LOG {
		t.Errorf("a stream's look-up got %v", answer)
	}
}
