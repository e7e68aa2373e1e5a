package api_test

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A cutOff is a backend that has history and cuts, but no quorum for a linearizable read.
type cutOff struct {
	*apitest.Replica
	t *testing.T
}

func (cutOff) Read(_ replica.Query, done func(replica.Answer, error)) {
	done(replica.Answer{}, replica.ErrNotReady)
}

func (c cutOff) ReadHistory(context.Context, bool, func(*history.View) error) error {
	c.t.Error("the log was read by owners that may be outdated")
	return replica.ErrNotReady
}

func (c cutOff) ReadCut(ledger.ID, uint64, int) (ledger.CutPage, error) {
	c.t.Error("a cut was read by owners that may be outdated")
	return ledger.CutPage{}, replica.ErrNotReady
}

func TestAReplicaWithoutAQuorumGivesAPartyNoPage(t *testing.T) {
	d := open(t, api.Options{Backend: cutOff{&apitest.Replica{Log: apitest.NewLog(1)}, t}})
	d.must(pki.IssueClient(d.certs, "bank", pki.PartyRole(7)))
	bank := d.grpc(d.credentials("bank"))

	laterPage := append(make([]byte, 8), 1)
	_, err := bank.ReadCut(t.Context(), connect.NewRequest(&pb.ReadCutRequest{Id: client.NewID().String(), Page: laterPage}))
	d.wantReason(err, pb.Reason_REASON_NOT_READY)

	tail, err := bank.Tail(t.Context(), connect.NewRequest(&pb.TailRequest{From: 1}))
	d.must(err)
	defer tail.Close()
	tail.Receive()
	d.wantReason(tail.Err(), pb.Reason_REASON_NOT_READY)
}
