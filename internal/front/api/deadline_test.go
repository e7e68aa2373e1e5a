package api_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

func TestAWriteCarriesItsCallersTimeoutAndCertificate(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	transfer := &pb.TransferRequest{Id: "t", Debit: "a", Credit: "b", Amount: 1}
	tenants := map[any]bool{}
	for name, c := range map[string]rpc.LedgerServiceClient{
		"gRPC":    d.grpc(d.credentials("write")),
		"Connect": rpc.NewLedgerServiceClient(&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, "http://"+d.address),
	} {
		_, err := c.Transfer(ctx, connect.NewRequest(transfer))
		d.must(err)
		w := d.replica.LastWrite()
		if w.Timeout < time.Hour/2 || w.Timeout > time.Hour || tenants[w.Tenant] {
			t.Errorf("%s: the write has %v left, and tenant %d", name, w.Timeout, w.Tenant)
		}
		tenants[w.Tenant] = true
	}
	d.ask(d.bare(), &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(1, 0), TimeoutMicros: 2500})
	if w := d.replica.LastWrite(); w.Timeout != 2500*time.Microsecond {
		t.Errorf("the stream's write has %v left", w.Timeout)
	}
}
