package api_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestAWritersAmendmentFailsAloneOnTheStream(t *testing.T) {
	t.Parallel()
	d := open(t, api.Options{})
	credentials, err := client.LoadTLS(d.certs, "write")
	d.must(err)
	c, amend := d.client(credentials), client.Amend{ID: client.NewID(), Account: client.ID{1}, Close: true}
	results := []chan error{make(chan error, 1), make(chan error, 1)}
	for i, op := range []client.Op{amend.Op(), client.Transaction{ID: client.NewID()}.Op()} {
		c.SubmitAsync(time.Time{}, []client.Op{op}, func(_ []client.Receipt, err error) { results[i] <- err })
	}
	d.must(<-results[1])
	if err := <-results[0]; !errors.Is(err, client.ErrDenied) || d.replica.Log.Position(ledger.ID(amend.ID)) != 0 {
		t.Errorf("the amendment gives %v", err)
	}
	if got := d.replica.LastWrite().Writer; got != (ledger.Writer{Name: "write"}) {
		t.Errorf("the writer is %+v", got)
	}
}

func TestAnOldReaderOfTheStreamStopsAtTheFirstNewKind(t *testing.T) {
	t.Parallel()
	d, cut := open(t, api.Options{Plaintext: true}), ledger.Op{Kind: ledger.Cut, ID: ledger.ID{'c'}}
	d.replica.Log.Commit(append(cut.Append(transfers(1, 0)), transfers(1, 0)...))
	stream := d.bare()
	list := streamcodec.Unpack(d.ask(stream, &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_READ_LOG, Payload: []byte{1}}).GetPayload())
	if !list.Record(new(ledger.Record)) || list.Finish() != nil {
		t.Error("the first page does not have exactly the first transfer")
	}
	for _, request := range []*pb.StreamRequest{
		{Tag: 2, Verb: pb.Verb_VERB_READ_LOG, Payload: []byte{2}},
		{Tag: 3, Verb: pb.Verb_VERB_LOOKUPS, Payload: cut.ID[:]},
		{Tag: 4, Verb: pb.Verb_VERB_LOOKUPS, Payload: cut.ID[:], AcceptsExpired: true},
	} {
		if response := d.ask(stream, request); response.GetFailure().GetReason() != pb.Reason_REASON_INVALID || len(response.GetPayload()) > 0 {
			t.Errorf("%v gives %v", request, response)
		}
	}
}

func TestOnlyALinearizableReadSaysThatACutIsMissing(t *testing.T) {
	t.Parallel()
	d := open(t, api.Options{Plaintext: true})
	stream := d.bare()
	for mode, want := range map[apitest.Mode]pb.Reason{apitest.FalselyReady: pb.Reason_REASON_NOT_READY, apitest.Healthy: pb.Reason_REASON_NOT_FOUND} {
		d.replica.Set(mode)
		for _, page := range []string{"", "12345678\x01"} {
			request := &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_READ_CUT, Payload: []byte("an-id-of-16-byte" + page)}
			if f := d.ask(stream, request).GetFailure(); f.GetReason() != want {
				t.Errorf("the page %q gives %v, want %v", page, f, want)
			}
		}
	}
}

// A forger serves a cut whose one balance is not the one in its digest.
type forger struct{ *apitest.Replica }

func (forger) ReadCut(id ledger.ID, _ uint64, _ int) (ledger.CutPage, error) {
	digest, account := ledger.NewDigest([32]byte{}), ledger.Account{ID: ledger.ID{1}}
	digest.AddCut(1, id)
	digest.AddAccount(&account)
	account.Balance = int64(id[1])
	return ledger.CutPage{Position: 1, Digest: digest.Sum(), Accounts: []ledger.Account{account}}, nil
}

func TestAnAuditFindsAChangedBalance(t *testing.T) {
	t.Parallel()
	c := open(t, api.Options{Plaintext: true, Backend: forger{&apitest.Replica{Log: apitest.NewLog(1)}}}).client(nil)
	for change, want := range []error{nil, client.ErrWrongDigest} {
		if _, err := c.VerifyCut(t.Context(), client.ID{'c', byte(change)}, nil); !errors.Is(err, want) {
			t.Errorf("a change of %d gives %v", change, err)
		}
	}
}
