package api_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

func TestTheLimitOnUnreadResponsesDoesNotEndASlowCall(t *testing.T) {
	const unread = time.Second
	d := open(t, api.Options{}, func(s *api.Server) { s.ShortenTimeouts(time.Minute, unread) })
	d.replica.Set(apitest.HungReads)
	time.AfterFunc(2*unread, func() { d.replica.Set(apitest.Healthy) })
	c := rpc.NewLedgerServiceClient(d.h2(d.credentials("read")), "https://"+d.address, connect.WithGRPC())
	_, err := c.BatchLookup(t.Context(), connect.NewRequest(&pb.BatchLookupRequest{Ids: []string{"rent"}}))
	d.must(err)
}
