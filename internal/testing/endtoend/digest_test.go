package endtoend

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/client"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// publishedDigest computes the digest of a cut of one page as an auditor would: from the schema's
// messages and the encoding in docs/payments.md, without the ledger's own code for that.
func publishedDigest(id string, since []*pb.Record, cut *pb.ReadCutResponse) []byte {
	a := auditor{sha256.New()}
	a.put(cut.GetPreviousDigest())
	for _, r := range since {
		a.record("R", r)
	}
	a.put([]byte("C"), cut.GetPosition(), idOf(id))
	for _, r := range cut.GetOpenHolds() {
		a.record("H", r)
	}
	for _, x := range cut.GetAccounts() {
		a.put([]byte("A"), idOf(x.Id), []byte(x.Currency), x.Overdraft, x.Balance, x.Held, x.Version, x.DebitsBlocked, x.CreditsBlocked, x.Closed)
	}
	return a.Sum(nil)
}

type auditor struct{ hash.Hash }

func idOf(text string) client.ID {
	id, _ := client.ParseID(text) // an absent id is zeros
	return id
}

func optional[T any](value *T) []any {
	if value == nil {
		return []any{false}
	}
	return []any{true, *value}
}

func (a auditor) put(values ...any) {
	for _, value := range values {
		switch v := value.(type) {
		case []any:
			a.put(v...)
		case string:
			a.put(uint16(len(v)), []byte(v))
		case *timestamppb.Timestamp:
			a.put(v.AsTime().UnixNano())
		case []*pb.Leg:
			a.put(uint16(len(v)))
			for _, leg := range v {
				a.put(idOf(leg.Debit), idOf(leg.Credit), leg.Amount)
			}
		default:
			_ = binary.Write(a, binary.BigEndian, v) // an error would show as a wrong digest
		}
	}
}

func (a auditor) record(tag string, r *pb.Record) {
	a.put([]byte(tag), r.Position, r.Time, uint8(r.Outcome), r.Writer)
	switch o := r.GetOperation(); {
	case o.GetOpenAccount() != nil:
		x := o.GetOpenAccount()
		a.put(idOf(x.Id), []byte("o"), []byte(x.Currency), x.Overdraft)
	case o.GetTransfer() != nil:
		x := o.GetTransfer()
		a.put(idOf(x.Id), []byte("t"), idOf(x.Debit), idOf(x.Credit), x.Amount, x.GetMemo()+string(x.GetMemoData()))
	case o.GetTransaction() != nil:
		x := o.GetTransaction()
		a.put(idOf(x.Id), []byte("x"), x.Legs, x.GetHold().GetExpires(), x.Reference, idOf(x.GetRefersTo().GetId()),
			x.GetMemo()+string(x.GetMemoData()), idOf(r.GetDeclinedAccount()))
	case o.GetResolve() != nil:
		x := o.GetResolve()
		a.put(idOf(x.Id), []byte("r"), idOf(x.GetHold().GetId()), uint8(x.Action), x.GetMemo()+string(x.GetMemoData()), r.HoldLegs)
	case o.GetAmend() != nil:
		x := o.GetAmend()
		a.put(idOf(x.Id), []byte("a"), idOf(x.Account), optional(x.IfVersion), optional(x.Overdraft),
			optional(x.DebitsBlocked), optional(x.CreditsBlocked), x.Close, x.GetMemo()+string(x.GetMemoData()))
	case o.GetHoldEnd() != nil:
		a.put(idOf(o.GetHoldEnd().GetId()), []byte("n"))
	}
}
