package api_test

import (
	"bytes"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// widest is a backend that finds the largest record under every id: an adjustment that changes and captures each of 256 legs.
type widest struct {
	*apitest.Replica
	record ledger.Record
}

func newWidest(t *testing.T) *widest {
	legs := slices.Repeat([]ledger.Leg{{Debit: ledger.ID(client.NewID()), Credit: ledger.ID(client.NewID()), Amount: math.MaxInt64}}, ledger.MaxLegs)
	terms := ledger.AdjustTerms{Hold: ledger.ID(client.NewID()), Memo: make([]byte, ledger.MaxMemoBytes)}
	for i := range legs {
		terms.Changes = append(terms.Changes, ledger.Change{Leg: i, Reserve: math.MaxInt64, Capture: math.MaxInt64})
	}
	op, err := ledger.NewAdjust(ledger.ID(client.NewID()), terms)
	if err != nil {
		t.Fatal(err)
	}
	return &widest{&apitest.Replica{Log: apitest.NewLog(1)}, ledger.Record{
		Position: 1, Outcome: ledger.Applied, Op: op, HoldLegs: legs, HoldReference: strings.Repeat("r", ledger.MaxReferenceBytes),
		Remainder: &ledger.Remainder{Legs: legs, Expires: math.MaxInt64},
	}}
}

func (w *widest) Read(query replica.Query, done func(replica.Answer, error)) {
	answer := replica.Answer{Operations: slices.Repeat([]*ledger.Record{&w.record}, len(query.Operations)), OperationsAt: 1}
	answer.SealAll()
	done(answer, nil)
}

func TestTheLargestLookupFitsItsFrameAndTheQuota(t *testing.T) {
	if testing.Short() {
		t.Skip("the answers have 150 MB")
	}
	d := open(t, api.Options{Backend: newWidest(t)}, withoutTimeouts)
	ids := slices.Repeat([]client.ID{client.NewID()}, client.MaxRead)
	stream := d.bareWith(d.credentials("read"))
	response := d.ask(stream, &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_LOOKUPS, Understands: streamcodec.AdjustVersion, Payload: bytes.Repeat(ids[0][:], len(ids))})
	if response.GetFailure() != nil || len(response.GetPayload()) < 25<<20 {
		t.Errorf("the batch stream gives %d bytes, %v", len(response.GetPayload()), response.GetFailure())
	}

	if status, size := d.lookUpAsJSON(len(ids)); status != http.StatusOK || size < 100<<20 {
		t.Errorf("JSON gives status %d and %d bytes", status, size)
	}
}

// lookUpAsJSON looks up some ids on a connection of its own. The status is zero if no whole answer came.
func (d *harness) lookUpAsJSON(ids int) (status int, size int64) {
	body, _ := protojson.Marshal(&pb.BatchLookupRequest{Ids: slices.Repeat([]string{"id"}, ids), Understands: streamcodec.AdjustVersion})
	caller := &http.Client{Transport: &http.Transport{TLSClientConfig: d.credentials("read")}, Timeout: time.Minute}
	defer caller.CloseIdleConnections()
	answer, err := caller.Post("https://"+d.address+service+"BatchLookup", "application/json", bytes.NewReader(body))
	if err != nil {
		return 0, 0
	}
	defer answer.Body.Close()
	if size, err = io.Copy(io.Discard, answer.Body); err != nil {
		return 0, size
	}
	return answer.StatusCode, size
}

func TestWideLookupsBeyondTheQuotaAreRefusedAndCloseNoConnection(t *testing.T) {
	finish, encoding := make(chan struct{}), make(chan struct{}, 2)
	d := open(t, api.Options{Backend: newWidest(t), MaxHeldBytes: 6 << 20}, func(s *api.Server) {
		s.BeforeEncoding(service+"BatchLookup", func() {
			encoding <- struct{}{}
			<-finish
		})
	})
	first := make(chan int)
	go func() {
		status, _ := d.lookUpAsJSON(16)
		first <- status
	}()
	d.eventually("the first look-up is being encoded", func() bool { return len(encoding) > 0 })
	second, _ := d.lookUpAsJSON(16)
	close(finish)
	if first := <-first; first != http.StatusOK || second != http.StatusTooManyRequests {
		t.Errorf("the look-ups got the statuses %d and %d", first, second)
	}
}
