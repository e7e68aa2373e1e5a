package api_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestAPageNeverStopsShortOfAnAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	d := open(t, api.Options{Plaintext: true})
	d.replica.Log.Commit(transfers(120, 0)) // more than the backend gives at once
	d.replica.Log.HideLatest(1)
	c := d.grpc(nil)

	// No second replica confirms the last record, so only a page that ends before it can be read.
	var readers sync.WaitGroup
	for _, from := range []uint64{0, 120} {
		readers.Go(func() {
			if page, err := c.ReadLog(t.Context(), connect.NewRequest(&pb.ReadLogRequest{From: from})); connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("from %d, got %v and %v, want a refusal", from, page, err)
			}
		})
	}
	stream, read := d.bare(), &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_READ_LOG, Payload: []byte{120}}
	if response := d.ask(stream, read); response.GetFailure().GetReason() != pb.Reason_REASON_NOT_READY {
		t.Errorf("the batch stream got %v, want a refusal", response)
	}
	readers.Wait()
	_, err := c.ReadLog(t.Context(), connect.NewRequest(&pb.ReadLogRequest{Limit: 2}))
	d.must(err)

	time.AfterFunc(20*time.Millisecond, func() { d.replica.Log.HideLatest(0) })
	d.eventually("a read succeeds", func() bool {
		page, err := c.ReadLog(t.Context(), connect.NewRequest(&pb.ReadLogRequest{}))
		if err == nil && len(page.Msg.GetRecords()) != 120 {
			t.Fatalf("got %d records of 120", len(page.Msg.GetRecords()))
		}
		return err == nil
	})
}

func TestAReaderThatGetsNoTurnIsNotToldThatTheLogIsEmpty(t *testing.T) {
	t.Parallel()
	disk := make(chan struct{})
	slow := &apitest.Replica{Log: apitest.NewLog(1), BeforeRecords: func(ledger.Position) { <-disk }}
	slow.Log.Commit(transfers(3, 0))
	c := open(t, api.Options{Plaintext: true, Backend: slow}).grpc(nil)
	time.AfterFunc(5*time.Second, func() { close(disk) })
	var readers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) + 20 {
		readers.Go(func() {
			page, err := c.ReadLog(t.Context(), connect.NewRequest(&pb.ReadLogRequest{From: 1}))
			if err == nil && len(page.Msg.GetRecords()) == 0 || err != nil && connect.CodeOf(err) != connect.CodeResourceExhausted {
				t.Errorf("got %v and %v, want records or a refusal for overload", page, err)
			}
		})
	}
	readers.Wait()
}
