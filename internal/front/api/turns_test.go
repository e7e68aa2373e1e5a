package api_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

func TestAWriteThatGetsNoTurnAtDecodingIsRefused(t *testing.T) {
	var decodings atomic.Int64
	finish := make(chan struct{})
	d := open(t, api.Options{Plaintext: true}, func(s *api.Server) {
		s.BeforeDecoding(service+"Transfer", func() {
			decodings.Add(1)
			<-finish
		})
	})
	c := rpc.NewLedgerServiceClient(&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, "http://"+d.address, connect.WithProtoJSON())
	pay := func(ctx context.Context) error {
		_, err := c.Transfer(ctx, connect.NewRequest(&pb.TransferRequest{Id: "t", Debit: "a", Credit: "b", Amount: 1}))
		return err
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(finish)
	turns := api.DecodingTurns()
	for range turns {
		calls.Go(func() {
			if err := pay(t.Context()); err != nil {
				t.Errorf("a write that had its turn got %v", err)
			}
		})
	}
	d.eventually("every turn was taken", func() bool { return decodings.Load() >= int64(turns) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := pay(ctx); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("the write behind them got %v", err)
	}
}

func TestALargeCallIsRefusedBeforeItsBodyIsWholeAndTheConnectionGoesOn(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	c := d.grpc(nil)
	submit := func() error {
		request := new(pb.SubmitRequest)
		for i := range 2000 {
			transfer := &pb.TransferRequest{Id: fmt.Sprint("t", i), Debit: "a", Credit: "b", Amount: 1}
			request.Operations = append(request.Operations, &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: transfer}})
		}
		_, err := c.Submit(t.Context(), connect.NewRequest(request))
		return err
	}
	d.replica.Set(apitest.Overloaded)
	for range 40 { // more than the connection's window
		if err := submit(); connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Fatalf("a full replica answered %v", err)
		}
	}
	d.replica.Set(apitest.Healthy)
	d.must(submit())
}
