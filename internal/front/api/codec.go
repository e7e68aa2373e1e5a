package api

import (
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/wirejson"
)

const (
	// maxMessageBytes is large enough for the largest batch, encoded as JSON.
	maxMessageBytes = 4 << 20
	maxBodyBytes    = maxMessageBytes + 5 // with gRPC's envelope
	// A message made of many empty elements grows about thirty-fold when it is decoded. So at
	// most largeDecoders messages of over largeMessageBytes are decoded at once.
	largeMessageBytes = 64 << 10
	largeDecoders     = 2
)

// codecs returns the protobuf and JSON codecs. They differ from the RPC library's own in three
// ways. JSON output includes zero values, such as a balance of zero. An unknown field is an
// error in JSON and in any write, so that it is not silently dropped from a transfer: see [unmarshalProto].
// An integer must be written in digits alone: see [unmarshalJSON].
func codecs() []connect.HandlerOption {
	largeDecodes := make(chan struct{}, largeDecoders)
	return []connect.HandlerOption{
		connect.WithCodec(&codec{"proto", proto.Marshal, unmarshalProto, largeDecodes}),
		connect.WithCodec(&codec{"json", wirejson.Marshal, unmarshalJSON, largeDecodes}),
		connect.WithCodec(&codec{"json; charset=utf-8", wirejson.Marshal, unmarshalJSON, largeDecodes}),
	}
}

type codec struct {
	name         string
	marshal      func(proto.Message) ([]byte, error)
	unmarshal    func([]byte, proto.Message) error
	largeDecodes chan struct{} // a semaphore for decoding large messages, shared by all codecs
}

func (c *codec) Name() string { return c.name }

func (c *codec) Marshal(message any) ([]byte, error) { return c.marshal(message.(proto.Message)) }

func (c *codec) Unmarshal(b []byte, message any) error {
	received := ledger.ChecksumOf(b)
	if len(b) > largeMessageBytes {
		c.largeDecodes <- struct{}{}
		defer func() { <-c.largeDecodes }()
	}
	if err := decodeTwice(c.unmarshal, b, received, message.(proto.Message)); err != nil {
		// Truncate the error. It quotes the whole bad field, and the response would hold several
		// copies of it.
		return fmt.Errorf("%.256s", strings.ToValidUTF8(err.Error(), "?"))
	}
	noteSource(message.(proto.Message), received)
	return nil
}
