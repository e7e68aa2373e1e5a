package streamcodec

import (
	"bytes"
	"errors"
	"io"
	"math"
	"reflect"
	"testing"
	"testing/iotest"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func name(text string) string { return text + string(make([]byte, 16-len(text))) }

var (
	someRecords = []*ledger.Record{
		{Position: 7, Time: 100, Outcome: ledger.Applied, Op: ledger.Op{
			Kind: ledger.OpenAccount, ID: ledger.ID{'a'}, Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: ledger.Unlimited,
		}},
		nil,
		{Position: 5, Time: 100, Outcome: ledger.InsufficientFunds, Op: ledger.Op{
			Kind: ledger.Transfer, ID: ledger.ID{'t'}, Debit: ledger.ID{'a'}, Credit: ledger.ID{'b'}, Amount: 300, Memo: []byte("hi"),
		}},
	}
	packedRecords = "\x01\x0e\xc8\x01" + "\x01" + name("a") + "EUR\x00" +
		"\x00" +
		"\x02\x03\x00" + "\x02" + name("t") + name("a") + name("b") + "\xac\x02\x02hi"
)

// The operation's encoding is shared with the log. If that changes, the public
// format must not.
func TestTheFormatIsTheOneInTheSchema(t *testing.T) {
	var records, others Packer
	for _, record := range someRecords {
		records.Record(record)
	}
	others.Receipt(ledger.Receipt{Position: 1, Time: 1, Outcome: ledger.Applied, Duplicate: true})
	others.Account(nil)
	others.Account(&ledger.Account{ID: ledger.ID{'a'}, Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: 5, Balance: -2})
	if string(records.Bytes) != packedRecords || string(others.Bytes) != "\x81\x02\x02"+"\x00"+"\x01"+name("a")+"EUR\x0a\x03" {
		t.Errorf("got %q and %q", records.Bytes, others.Bytes)
	}
	if got, err := unpackRecords(records.Bytes); err != nil || !reflect.DeepEqual(got, someRecords) {
		t.Errorf("got %v, %v", got, err)
	}
}

func unpackRecords(b []byte) (records []*ledger.Record, err error) {
	list := Unpack(b)
	for list.More() {
		record := new(ledger.Record)
		if !list.Record(record) {
			record = nil
		}
		records = append(records, record)
	}
	return records, list.Finish()
}

func TestReceiptsSurviveAnyDifference(t *testing.T) {
	receipts := []ledger.Receipt{{Position: math.MaxUint64, Time: math.MinInt64, Outcome: 1}, {Position: 1, Time: math.MaxInt64, Outcome: 9}}
	var p Packer
	for _, r := range receipts {
		p.Receipt(r)
	}
	if list := Unpack(p.Bytes); list.Receipt() != receipts[0] || list.Receipt() != receipts[1] || list.Finish() != nil {
		t.Error("they did not come back")
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add([]byte(packedRecords))
	f.Add([]byte("\x01" + name("a") + "EUR\x0a\x03"))
	f.Fuzz(func(t *testing.T, b []byte) {
		for list := Unpack(b); list.More(); {
			list.Receipt()
		}
		for list := Unpack(b); list.More(); {
			list.Account(new(ledger.Account))
		}
		records, err := unpackRecords(b)
		if err != nil {
			return
		}
		var p Packer
		for _, record := range records {
			p.Record(record)
		}
		if again, err := unpackRecords(p.Bytes); err != nil || !reflect.DeepEqual(again, records) {
			t.Errorf("%v became %v, %v", records, again, err)
		}
	})
}

func TestFramesOfEverySize(t *testing.T) {
	var stream []byte
	var sent []*pb.StreamRequest
	for _, size := range []int{0, 4080, 4086, 4087, 4088, 4089, 1, MaxPayloadBytes, 70_000, 2} {
		message := &pb.StreamRequest{Payload: bytes.Repeat([]byte{byte(size)}, size)}
		sent, stream = append(sent, message), AppendFrame(stream, message)
	}
	reader := NewReader(iotest.HalfReader(bytes.NewReader(stream)), MaxRequestBytes)
	received := make([]pb.StreamRequest, len(sent)+1)
	for i := range received {
		if err := reader.Read(&received[i]); errors.Is(err, io.EOF) != (i == len(sent)) {
			t.Fatalf("message %d: %v", i, err)
		}
	}
	for i := range sent {
		if !proto.Equal(&received[i], sent[i]) {
			t.Errorf("message %d was changed", i)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add(AppendFrame(nil, &pb.StreamResponse{Tag: 1, Payload: make([]byte, 5000), Health: &pb.Health{Slot: 2}}))
	f.Add([]byte("\x00\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, b []byte) {
		reader := NewReader(bytes.NewReader(b), MaxResponseBytes)
		for frames := 1; reader.Read(new(pb.StreamResponse)) == nil; frames++ {
			if frames*headerBytes > len(b) {
				t.Fatal("it read more frames than there are")
			}
		}
	})
}

func FuzzParseID(f *testing.F) {
	for _, text := range []string{"", "alice", "0123456789abcdef", "0123456789abcdefg", "a b", "01a2e015-119c-711c-9879-ab218ce90608", "01A2E015119C711C9879AB218CE90608"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		id, err := ParseID(text)
		if err != nil {
			return
		}
		if again, err := ParseID(FormatID(id)); err != nil || again != id || len(text) <= len(id) && FormatID(id) != text {
			t.Errorf("%q became %q", text, FormatID(id))
		}
	})
}
