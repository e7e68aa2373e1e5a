package api

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/wirejson"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func oneOf[T any](r *rand.Rand, values ...T) T { return values[r.IntN(len(values))] }

func randomLine(r *rand.Rand) history.Line {
	number := func() int64 { return oneOf(r, 0, 1, -1, 1e9, math.MinInt64, math.MaxInt64, r.Int64()) }
	id := func() ledger.ID {
		return oneOf(r, ledger.ID{'a'}, ledger.ID([]byte("sixteen-letters.")), ledger.ID{0xfe, 15: byte(r.Uint32())})
	}
	memo := bytes.Repeat([]byte{oneOf[byte](r, 'x', 0xff)}, oneOf(r, 0, r.IntN(140), ledger.MaxMemoBytes))
	op := ledger.Op{Kind: oneOf(r, ledger.Transfer, ledger.Transfer, ledger.Cut), ID: id(), Party: oneOf[ledger.Party](r, 0, 300), Debit: id(), Credit: id(), Amount: number(), Memo: memo}
	return history.Line{Change: number(), HeldChange: number(), Balance: number(), Held: number(), Record: ledger.Record{
		Position: ledger.Position(number()), Time: number(), Outcome: oneOf(r, ledger.Applied, ledger.NotOwner), Op: op,
		Writer: ledger.Writer{Name: oneOf(r, "", "bank"), Front: oneOf(r, "", "front-1")}, DeclinedAccount: oneOf(r, ledger.ID{}, ledger.ID{}, id()),
	}}
}

func TestAnEncodedListEqualsItsMessages(t *testing.T) {
	r, lines := rand.New(rand.NewPCG(1, 2)), make([]history.Line, 2000)
	records := make([]ledger.Record, len(lines))
	for i := range lines {
		lines[i] = randomLine(r)
		records[i] = lines[i].Record
	}
	shownLines := showEach(lines, func(l *history.Line) *pb.StatementLine {
		return &pb.StatementLine{Record: showRecord(&l.Record), Change: l.Change, HeldChange: l.HeldChange, Balance: l.Balance, Held: l.Held}
	})
	withLines := func(m proto.Message) error { return setList(m, lines, appendLine) }
	withRecords := func(m proto.Message) error { return setList(m, records, appendRecord) }
	for _, c := range []struct {
		set       func(proto.Message) error
		got, want proto.Message
	}{
		{withLines, &pb.StatementResponse{LogId: "log"}, &pb.StatementResponse{LogId: "log", Lines: shownLines}},
		{withLines, &pb.ActivityResponse{LogId: "log"}, &pb.ActivityResponse{LogId: "log", Lines: shownLines}},
		{withRecords, &pb.ReadLogResponse{Next: 7}, &pb.ReadLogResponse{Next: 7, Records: showEach(records, showRecord)}},
		{withRecords, &pb.TailResponse{Next: 7}, &pb.TailResponse{Next: 7, Records: showEach(records, showRecord)}},
	} {
		if err := c.set(c.got); err != nil {
			t.Fatal(err)
		}
		encoded, _ := proto.Marshal(c.got)
		if decoded := c.want.ProtoReflect().New().Interface(); proto.Unmarshal(encoded, decoded) != nil || !proto.Equal(decoded, c.want) {
			t.Errorf("the %T differs", c.want)
		}
		text, err := wirejson.Marshal(c.got)
		if want, _ := wirejson.Marshal(c.want); err != nil || !bytes.Equal(text, want) {
			t.Errorf("the %T differs as JSON: %v", c.want, err)
		}
	}
}

// A new field of these messages needs a place in show_encoded.go too, if a transfer's record can have it.
func TestTheDirectEncodingKnowsEveryField(t *testing.T) {
	for m, fields := range map[proto.Message]int{new(pb.StatementLine): 5, new(pb.Record): 12, new(pb.TransferRequest): 7} {
		if d := m.ProtoReflect().Descriptor(); d.Fields().Len() != fields {
			t.Errorf("%s has %d fields, not %d", d.Name(), d.Fields().Len(), fields)
		}
	}
}
