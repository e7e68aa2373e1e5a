package api

import (
	"encoding/binary"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
)

// This file encodes the list of a page without making a message for each transfer, which would take ten allocations and most of the
// page's time. The result is what encoding [showRecord] gives. The numbers are those of the schema's fields.

// pageList is the number of the list in every response that has records or lines.
const pageList = 1

// usualEncodedBytes is about the size of a transfer's line.
const usualEncodedBytes = 200

// setList gives a response its list. The encoder copies unknown fields as they are, and JSON is made from that encoding.
func setList[T any](response proto.Message, items []T, encode func([]byte, *T) ([]byte, error)) (err error) {
	b := make([]byte, 0, len(items)*usualEncodedBytes)
	for i := range items {
		var start int
		b, start = beginField(b, pageList)
		if b, err = encode(b, &items[i]); err != nil {
			return err
		}
		b = endField(b, start)
	}
	response.ProtoReflect().SetUnknown(b)
	return nil
}

// appendLine appends a StatementLine.
func appendLine(b []byte, l *history.Line) ([]byte, error) {
	b, record := beginField(b, 1)
	b, err := appendRecord(b, &l.Record)
	if err != nil {
		return nil, err
	}
	b = appendNumber(appendNumber(endField(b, record), 2, l.Change), 3, l.HeldChange)
	return appendNumber(appendNumber(b, 4, l.Balance), 5, l.Held), nil
}

// isEncodedDirectly reports whether a record needs no message. The library is left to refuse a name that is not UTF-8.
func isEncodedDirectly(r *ledger.Record) bool {
	return r.Op.Kind == ledger.Transfer && r.DeclinedAccount == ledger.ID{} && utf8.ValidString(r.Writer.Name) && utf8.ValidString(r.Writer.Front)
}

// appendRecord appends a Record.
func appendRecord(b []byte, r *ledger.Record) ([]byte, error) {
	if !isEncodedDirectly(r) {
		return proto.MarshalOptions{}.MarshalAppend(b, showRecord(r))
	}
	at := time.Unix(0, r.Time)
	b, start := beginField(appendNumber(b, 1, int64(r.Position)), 2)
	b = endField(appendNumber(appendNumber(b, 1, at.Unix()), 2, int64(at.Nanosecond())), start)
	b, operation := beginField(appendNumber(b, 3, int64(r.Outcome)), 4)
	b, transfer := beginField(b, 2)
	b = endField(endField(appendTransfer(b, &r.Op), transfer), operation)
	return appendNumber(appendText(appendText(b, 5, r.Writer.Name), 9, r.Writer.Front), 15, int64(r.Op.Party)), nil
}

// appendTransfer appends a TransferRequest.
func appendTransfer(b []byte, op *ledger.Op) []byte {
	b = appendNumber(appendID(appendID(appendID(b, 1, op.ID), 2, op.Debit), 3, op.Credit), 4, op.Amount)
	if utf8.Valid(op.Memo) {
		return appendText(b, 5, op.Memo)
	}
	return appendText(b, 6, op.Memo)
}

func appendID(b []byte, field protowire.Number, id ledger.ID) []byte {
	b, start := beginField(b, field)
	return endField(streamcodec.AppendID(b, id), start)
}

// appendNumber appends a field, unless it is zero.
func appendNumber(b []byte, field protowire.Number, n int64) []byte {
	if n == 0 {
		return b
	}
	return binary.AppendUvarint(protowire.AppendTag(b, field, protowire.VarintType), uint64(n))
}

// appendText appends a field, unless it is empty.
func appendText[Text string | []byte](b []byte, field protowire.Number, text Text) []byte {
	if len(text) == 0 {
		return b
	}
	return append(binary.AppendUvarint(protowire.AppendTag(b, field, protowire.BytesType), uint64(len(text))), text...)
}

// beginField begins a field whose length is not yet known, and returns the offset of its value.
func beginField(b []byte, field protowire.Number) (_ []byte, start int) {
	b = append(protowire.AppendTag(b, field, protowire.BytesType), 0)
	return b, len(b)
}

// endField fills in the length of a field. It moves the value if that length takes more than one byte.
func endField(b []byte, start int) []byte {
	length := len(b) - start
	if extra := protowire.SizeVarint(uint64(length)) - 1; extra > 0 {
		b = append(b, make([]byte, extra)...)
		copy(b[start+extra:], b[start:])
	}
	binary.PutUvarint(b[start-1:], uint64(length))
	return b
}

// transfersPerMessage is how many transfers are encoded and sent in the time of one message.
const transfersPerMessage = 4

// worthOf returns for how many of a format's records a page counts, given its worth if each record were a message.
func (f pageFormat) worthOf(messages, transfers int) int {
	if f != messagePages {
		return messages
	}
	return messages - transfers + transfers/transfersPerMessage
}

func (f pageFormat) worthOfLines(lines []history.Line) int {
	return f.worthOf(len(lines), countIf(lines, func(l *history.Line) bool { return l.Op.Kind == ledger.Transfer }))
}

func (f pageFormat) worthOfRecords(records []ledger.Record) int {
	return f.worthOf(messagesIn(records), countIf(records, func(r *ledger.Record) bool { return r.Op.Kind == ledger.Transfer }))
}

func countIf[T any](items []T, counts func(*T) bool) (count int) {
	for i := range items {
		if counts(&items[i]) {
			count++
		}
	}
	return count
}
