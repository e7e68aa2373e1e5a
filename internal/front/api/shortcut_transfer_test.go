package api

import (
	"bytes"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// checkPackTransfer fails unless the general code makes the same of every message that packTransfer takes.
func checkPackTransfer(t *testing.T, message []byte) (taken bool) {
	got, least, most, taken := packTransfer(nil, message)
	if !taken {
		return false
	}
	request := new(pb.TransferRequest)
	if err := unmarshalProto(message, request); err != nil {
		t.Fatalf("%x was taken: %v", message, err)
	}
	operations := []*pb.Operation{transferOperation(request)}
	want, err := encodeOps(operations)
	wantLeast, wantMost := rangeOfAfter(operations, nil)
	if err != nil || !bytes.Equal(got, want) || least != wantLeast || most != wantMost {
		t.Fatalf("%x gave %x after %d to %d, and not %x after %d to %d: %v", message, got, least, most, want, wantLeast, wantMost, err)
	}
	return true
}

func usualTransfers() (messages [][]byte) {
	const id = "0192f3a4-5b6c-7d8e-9f01-23456789abcd"
	for _, request := range []*pb.TransferRequest{
		{Id: id, Debit: "alice", Credit: "bob", Amount: 1},
		{Id: "t1", Debit: id, Credit: "bob", Amount: math.MaxInt64, Note: &pb.TransferRequest_Memo{Memo: "café"}, After: new(uint64(0))},
		{Id: id, Debit: id, Credit: "b", Amount: 300, Note: &pb.TransferRequest_MemoData{MemoData: bytes.Repeat([]byte{0xff}, 130)}, After: new(uint64(1 << 40))},
	} {
		message, _ := proto.MarshalOptions{Deterministic: true}.Marshal(request)
		messages = append(messages, message)
	}
	return messages
}

func TestATransferIsPackedAsTheGeneralCodeWould(t *testing.T) {
	for _, message := range usualTransfers() {
		if !checkPackTransfer(t, message) {
			t.Errorf("%x was not taken", message)
		}
		for i := range message {
			checkPackTransfer(t, message[:i])
			checkPackTransfer(t, message[i:])
			checkPackTransfer(t, append(bytes.Clone(message), message[i:]...))
			for value := range 256 {
				changed := bytes.Clone(message)
				changed[i] = byte(value)
				checkPackTransfer(t, changed)
			}
		}
	}
}

func FuzzPackTransfer(f *testing.F) {
	for _, message := range usualTransfers() {
		f.Add(message)
	}
	f.Fuzz(func(t *testing.T, message []byte) { checkPackTransfer(t, message) })
}

func FuzzTransferResponse(f *testing.F) {
	f.Add(uint64(1), int64(0), byte(ledger.Applied), false)
	f.Add(uint64(math.MaxUint64), int64(math.MinInt64), byte(255), true)
	f.Add(uint64(1<<33), int64(1_800_000_000_123_456_789), byte(2), true)
	f.Fuzz(func(t *testing.T, position uint64, written int64, outcome byte, duplicate bool) {
		r := ledger.Receipt{Position: ledger.Position(position), Time: written, Outcome: ledger.Outcome(outcome), Duplicate: duplicate}
		if got, want := appendTransferResponse(nil, &r), streamcodec.AppendFrame(nil, &pb.TransferResponse{Receipt: showReceipt(r)}); !bytes.Equal(got, want) {
			t.Errorf("%+v gave %x, and not %x", r, got, want)
		}
	})
}
