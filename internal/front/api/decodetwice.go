package api

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A stock gRPC or JSON call need bring no checksum, and an id that flipped while the call was decoded would be a valid
// request for another payment. So the call is decoded twice. Its checksum comes from one decoding, and what it
// asks for from the other.

// checksumField holds that checksum among a request's unknown fields, in place of any that the client sent.
// The RPC library passes nothing but the message from a codec to a method.
const checksumField = protowire.MaxValidNumber

// decodeTwice decodes a message. If the message is a write or a read of ids, it gains a checksum for [checkDecoding].
// received is the checksum that the bytes had when the caller got them.
func decodeTwice(unmarshal func([]byte, proto.Message) error, b []byte, received ledger.Checksum, message proto.Message) error {
	if err := unmarshal(b, message); err != nil {
		return err
	}
	sum, ok := checksumOfRequest(message)
	if !ok {
		return nil
	}
	if err := unmarshal(b, message); err != nil {
		return err
	}
	message.ProtoReflect().SetUnknown(appendChecksum(make([]byte, 0, checksumFieldBytes), sum^received.Syndrome(b)))
	return nil
}

const checksumFieldBytes = 9

func appendChecksum(b []byte, sum ledger.Checksum) []byte {
	return protowire.AppendFixed32(protowire.AppendTag(b, checksumField, protowire.Fixed32Type), uint32(sum))
}

// checkDecoding returns a failure unless a method has parsed the same operations or ids as [decodeTwice] did.
func checkDecoding(request proto.Message, parsed ledger.Checksum) *pb.Failure {
	if !bytes.HasPrefix(request.ProtoReflect().GetUnknown(), appendChecksum(make([]byte, 0, checksumFieldBytes), parsed)) {
		return corruptRequest()
	}
	return nil
}

func corruptRequest() *pb.Failure {
	return failf(pb.Reason_REASON_NOT_READY, "the request was corrupted in this replica's memory: try another replica, and tell an operator")
}

// checksumOfRequest returns the checksum of a request's operations or ids. It reports false if the request has none, or is invalid.
func checksumOfRequest(message proto.Message) (ledger.Checksum, bool) {
	switch r := message.(type) {
	case *pb.OpenAccountRequest:
		return checksumOfOperations(nil, openAccountOperation(r))
	case *pb.TransferRequest:
		return checksumOfOperations(nil, transferOperation(r))
	case *pb.SubmitRequest:
		return checksumOfOperations(r.After, r.GetOperations()...)
	case *pb.GetBalanceRequest:
		return checksumOfTexts(r.GetId())
	case *pb.LookupRequest:
		return checksumOfTexts(r.GetId())
	case *pb.GetHoldRequest:
		return checksumOfTexts(r.GetHold().GetId())
	case *pb.BatchGetBalanceRequest:
		return checksumOfTexts(r.GetIds()...)
	case *pb.BatchLookupRequest:
		return checksumOfTexts(r.GetIds()...)
	}
	return 0, false
}

func checksumOfOperations(after *uint64, operations ...*pb.Operation) (ledger.Checksum, bool) {
	ops, err := encodeOps(operations)
	least, most := rangeOfAfter(operations, after)
	return withAfter(ledger.ChecksumOf(ops), least, most), err == nil
}

// withAfter extends the checksum of a write by the result of [rangeOfAfter].
func withAfter(sum ledger.Checksum, least, most uint64) ledger.Checksum {
	if least > most {
		return sum
	}
	return sum.Extend(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), least), most))
}

func checksumOfTexts(texts ...string) (ledger.Checksum, bool) {
	ids, err := parseIDs(texts)
	return checksumOfIDs(ids), err == nil
}

func checksumOfIDs(ids []ledger.ID) (sum ledger.Checksum) {
	for i := range ids {
		sum = sum.Extend(ids[i][:])
	}
	return sum
}
