package api

import (
	"encoding/binary"
	"math"
	"sync"
	"time"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/h2"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Most calls of a crowd are one transfer in gRPC. This file takes such a call from its bytes to its operation, and from
// its receipt to bytes, without protobuf's messages (journal/fronts.md). It decides nothing, and leaves whatever
// is unusual or invalid to the general code. A fuzz test holds the two together.

// A transferCall is such a call, until it has been answered.
type transferCall struct {
	unaryCall
	stream   *h2.Stream
	since    ledger.Position
	receipts []ledger.Receipt
	err      error

	onEnd    func([]ledger.Receipt, error) // end, bound once
	onAnswer func()                        // answer, likewise
}

var transferCalls sync.Pool

func newTransferCall() *transferCall {
	t, _ := transferCalls.Get().(*transferCall)
	if t == nil {
		t = new(transferCall)
		t.onEnd, t.onAnswer = t.end, t.answer
	}
	return t
}

// startTransfer starts a gRPC call of Transfer, or returns false. It decodes the call twice, as [decodeTwice] does.
func startTransfer(call unaryCall, stream *h2.Stream, body []byte) bool {
	message, framed := streamcodec.SoleMessage(body)
	received := ledger.ChecksumOf(message)
	ops, least, most, ok := packTransfer(make([]byte, 0, usualOpBytes), message)
	if !framed || !ok {
		return false
	}
	sum := withAfter(ledger.ChecksumOf(ops), least, most)
	ops, least, most, ok = packTransfer(ops[:0], message)
	w, seen := call.newWrite(ops, 1, least, most)
	if !ok || withAfter(w.Checksum, least, most) != sum || received.Syndrome(message) != 0 {
		call.run(func() { grpcEncoding{}.fail(stream, corruptRequest()) })
		return true
	}
	if _, f := call.server.checkOps(&w); f != nil {
		return false
	}
	t := newTransferCall()
	t.unaryCall, t.stream, t.since = call, stream, w.Since
	call.server.submit(call.tenant, call.socket, seen, w, t.onEnd)
	return true
}

func (t *transferCall) end(receipts []ledger.Receipt, err error) {
	t.receipts, t.err = receipts, err
	t.answerPaced(err, t.onAnswer)
}

func (t *transferCall) answer() {
	switch f := failureOfOne(t.receipts, commitFailure(t.since, acceptance{}, t.receipts, t.err)); {
	case f != nil:
		grpcEncoding{}.fail(t.stream, f)
	case t.receipts[0].DeclinedAccount != ledger.ID{}:
		grpcEncoding{}.respond(t.stream, &pb.TransferResponse{Receipt: showReceipt(t.receipts[0])})
	default:
		t.stream.Respond(grpcHeader, appendTransferResponse(make([]byte, 0, 48), &t.receipts[0]), grpcSuccess)
	}
	*t = transferCall{onEnd: t.onEnd, onAnswer: t.onAnswer}
	transferCalls.Put(t)
}

// packTransfer appends the operation in an encoded TransferRequest, and returns what [rangeOfAfter] would.
func packTransfer(ops, message []byte) (_ []byte, least, most uint64, ok bool) {
	const id, debit, credit, amount, memo, memoData, after = 1, 2, 3, 4, 5, 6, 7
	op, seen := ledger.Op{Kind: ledger.Transfer}, 0 // a bit for each field
	least = math.MaxUint64
	for len(message) > 0 {
		number, kind, n := protowire.ConsumeTag(message)
		if n < 0 || number > after {
			return nil, 0, 0, false
		}
		message = message[n:]
		seen |= 1 << number
		var value uint64
		var text []byte
		if number == amount || number == after {
			value, n = protowire.ConsumeVarint(message)
			ok = n >= 0 && kind == protowire.VarintType
		} else {
			text, n = protowire.ConsumeBytes(message)
			ok = n >= 0 && kind == protowire.BytesType
		}
		switch number {
		case id:
			ok = ok && readID(&op.ID, text)
		case debit:
			ok = ok && readID(&op.Debit, text)
		case credit:
			ok = ok && readID(&op.Credit, text)
		case amount:
			op.Amount = int64(value)
		case memo, memoData:
			op.Memo, ok = text, ok && (number == memoData || utf8.Valid(text))
		case after:
			least, most = value, value
		default:
		}
		if !ok {
			return nil, 0, 0, false
		}
		message = message[n:]
	}
	if required := 1<<id | 1<<debit | 1<<credit; seen&required != required || op.Validate() != nil {
		return nil, 0, 0, false
	}
	return op.Append(ops), least, most, true
}

func readID(id *ledger.ID, text []byte) bool {
	var err error
	*id, err = streamcodec.ParseID(unsafe.String(unsafe.SliceData(text), len(text))) // nothing keeps the string
	return err == nil
}

// appendTransferResponse appends the framed TransferResponse for a receipt that names no account.
func appendTransferResponse(b []byte, r *ledger.Receipt) []byte {
	number := func(b []byte, field protowire.Number, value uint64) []byte {
		if value == 0 {
			return b
		}
		return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), value)
	}
	// Each of these messages is shorter than 128 bytes, so its length takes one byte.
	open := func(b []byte, field protowire.Number) ([]byte, int) {
		b = append(protowire.AppendTag(b, field, protowire.BytesType), 0)
		return b, len(b)
	}
	b = append(b, 0, 0, 0, 0, 0)
	response := len(b)
	b, receipt := open(b, 1)
	b, timestamp := open(number(b, 1, uint64(r.Position)), 2)
	written := time.Unix(0, r.Time)
	b = number(number(b, 1, uint64(written.Unix())), 2, uint64(written.Nanosecond()))
	b[timestamp-1] = byte(len(b) - timestamp)
	b = number(number(b, 3, uint64(r.Outcome)), 4, protowire.EncodeBool(r.Duplicate))
	b[receipt-1] = byte(len(b) - receipt)
	binary.BigEndian.PutUint32(b[response-4:], uint32(len(b)-response))
	return b
}
