package api

import (
	"hash/crc32"
	"net"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A unary call may bring the CRC-32 of its message in a header. That protects the call in the buffers of TLS and
// HTTP, which precede every checksum of ours. As in transit.go, our own checksum is computed before the caller's is verified.

// crcField is that header, in hexadecimal. Its polynomial is zlib's, which the standard library of every language has.
const crcField = "ledgerlog-crc32"

// checkCallersCRC reports whether a body matches the value of a [crcField]. It also returns our own checksum of the message.
func checkCallersCRC(claimed, contentType string, body ...[]byte) (ours ledger.Checksum, matches bool) {
	const envelopeBytes = 5
	message := append(net.Buffers(nil), body...)
	if strings.HasPrefix(contentType, "application/grpc") && len(message) > 0 && len(message[0]) >= envelopeBytes {
		message[0] = message[0][envelopeBytes:]
	}
	ours = checksumOfChunks(message)
	var sum uint32
	for _, chunk := range message {
		sum = crc32.Update(sum, crc32.IEEETable, chunk)
	}
	want, err := strconv.ParseUint(claimed, 16, 32)
	return ours, err == nil && sum == uint32(want)
}

var errWrongCRC = failf(pb.Reason_REASON_NOT_READY, "the request does not match its %s: if the header is right, the request was corrupted in memory; try another replica, and tell an operator", crcField)

// noteSource adds the checksum of the RPC library's copy of a request to the one that [decodeTwice] has left in it, if any.
func noteSource(request proto.Message, source ledger.Checksum) {
	if fields := request.ProtoReflect(); len(fields.GetUnknown()) == checksumFieldBytes && isChecksumField(fields.GetUnknown()) {
		fields.SetUnknown(appendChecksum(fields.GetUnknown(), source))
	}
}

// hasOtherSource reports whether [noteSource] has noted another checksum than the verified body's.
func hasOtherSource(request proto.Message, verified ledger.Checksum) bool {
	noted := request.ProtoReflect().GetUnknown()
	return len(noted) == 2*checksumFieldBytes && isChecksumField(noted) && string(noted[checksumFieldBytes:]) != string(appendChecksum(nil, verified))
}

func isChecksumField(unknown []byte) bool {
	number, _, _ := protowire.ConsumeTag(unknown)
	return number == checksumField
}
