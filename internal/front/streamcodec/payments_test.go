package streamcodec

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

func TestOnlyAClientThatUnderstandsGetsTheFieldsOfVersion5(t *testing.T) {
	account := ledger.Account{ID: ledger.ID{1}, Balance: -7}
	record := ledger.Record{Position: 1, Outcome: ledger.DebitsBlocked, Op: ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{2}, Amount: 1}}
	pack := func(understands uint32) []byte {
		list := Packer{Understands: understands}
		list.Account(&account)
		list.Record(&record)
		list.Record(&record)
		return list.Bytes
	}
	old := pack(0)
	account.Held, account.Version, account.DebitsBlocked, account.Closed = 3, 2, true, true
	record.Writer.Name, record.DeclinedAccount = "shop", ledger.ID{1}
	if got := pack(PaymentsVersion - 1); !bytes.Equal(got, old) {
		t.Errorf("an old client gets %x, not %x", got, old)
	}

	list, gotAccount, gotRecord := Unpack(pack(PaymentsVersion)), ledger.Account{}, ledger.Record{}
	if !list.Account(&gotAccount) || gotAccount != account {
		t.Errorf("got %+v, want %+v", gotAccount, account)
	}
	for range 2 {
		if !list.Record(&gotRecord) || !reflect.DeepEqual(gotRecord, record) {
			t.Errorf("got %+v, want %+v", gotRecord, record)
		}
	}
	if err := list.Finish(); err != nil {
		t.Error(err)
	}
}

func TestOnlyAClientThatUnderstandsFrontsIsToldOfThem(t *testing.T) {
	writers := []ledger.Writer{{Name: "shop", Front: "front-1"}, {Name: "shop"}, {Name: "shop", Front: "front-2"}, {Name: "shop", Front: "front-2"}, {}}
	for _, understands := range []uint32{PaymentsVersion, FrontsVersion} {
		packer := Packer{Understands: understands}
		for _, w := range writers {
			packer.Record(&ledger.Record{Position: 1, Outcome: ledger.Applied, Op: ledger.Op{Kind: ledger.Cut, ID: ledger.ID{1}}, Writer: w})
		}
		list := Unpack(packer.Bytes)
		for _, want := range writers {
			if understands < FrontsVersion {
				want.Front = ""
			}
			if got := new(ledger.Record); !list.Record(got) || got.Writer != want {
				t.Errorf("a client that understands %d reads %+v, not %+v", understands, got.Writer, want)
			}
		}
		if err := list.Finish(); err != nil {
			t.Error(err)
		}
	}
}
