package api_test

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// The replica holds a write for the write's timeout, or for a whole lifetime if that is less.
func TestTheWaitForATurnCountsAgainstAWritesLifetime(t *testing.T) {
	const lifetime = time.Minute
	var decodings atomic.Int64
	finish := make(chan struct{})
	d := open(t, api.Options{Plaintext: true, WriteLifetime: lifetime}, func(s *api.Server) {
		s.BeforeDecoding(service+"Transfer", func() {
			decodings.Add(1)
			<-finish
		})
	})
	c := rpc.NewLedgerServiceClient(&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, "http://"+d.address, connect.WithProtoJSON())
	var calls sync.WaitGroup
	defer calls.Wait()
	turns := api.DecodingTurns()
	for range turns { // these are invalid, and so never reach the replica
		invalid := &pb.TransferRequest{Id: "t", Debit: "a", Credit: "b", Amount: -1} // of the same class of size as the write below
		calls.Go(func() { _, _ = c.Transfer(t.Context(), connect.NewRequest(invalid)) })
	}
	d.eventually("every turn was taken", func() bool { return decodings.Load() >= int64(turns) })
	time.AfterFunc(500*time.Millisecond, func() { close(finish) })

	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	_, err := c.Transfer(ctx, connect.NewRequest(&pb.TransferRequest{Id: "t", Debit: "a", Credit: "b", Amount: 1}))
	d.must(err)
	if timeout := d.replica.LastWrite().Timeout; timeout == 0 || timeout >= lifetime {
		t.Errorf("after its wait for a turn, the write has a timeout of %v, so the replica may hold it for a whole lifetime more", timeout)
	}
}
