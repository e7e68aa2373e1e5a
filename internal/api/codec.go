package api

import (
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

const (
	// maxMessageBytes holds the largest batch, written out as JSON.
	maxMessageBytes = 4 << 20
	maxBodyBytes    = maxMessageBytes + 5 // with gRPC's envelope
	// A message of empty parts swells some thirty times in decoding, so large ones
	// are decoded only a few at a time.
	largeMessageBytes = 64 << 10
	largeDecoders     = 2
)

// codecs differ from the stock ones in that JSON shows a balance of zero, and
// that a misspelt field is an error rather than a transfer without it.
func codecs() []connect.HandlerOption {
	turns := make(chan struct{}, largeDecoders)
	toJSON := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal
	marshalJSON := func(m proto.Message) ([]byte, error) {
		text, err := toJSON(m)
		return append(text, '\n'), err
	}
	return []connect.HandlerOption{
		connect.WithCodec(&codec{"proto", proto.Marshal, proto.Unmarshal, turns}),
		connect.WithCodec(&codec{"json", marshalJSON, protojson.Unmarshal, turns}),
		connect.WithCodec(&codec{"json; charset=utf-8", marshalJSON, protojson.Unmarshal, turns}),
	}
}

type codec struct {
	name      string
	marshal   func(proto.Message) ([]byte, error)
	unmarshal func([]byte, proto.Message) error
	turns     chan struct{}
}

func (c *codec) Name() string { return c.name }

func (c *codec) Marshal(message any) ([]byte, error) { return c.marshal(message.(proto.Message)) }

func (c *codec) Unmarshal(b []byte, message any) error {
	if len(b) > largeMessageBytes {
		c.turns <- struct{}{}
		defer func() { <-c.turns }()
	}
	if err := c.unmarshal(b, message.(proto.Message)); err != nil {
		// The decoder's error quotes the bad field whole, and the answer would hold several copies.
		return fmt.Errorf("%.256s", strings.ToValidUTF8(err.Error(), "?"))
	}
	return nil
}
