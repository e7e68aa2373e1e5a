package api

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/front/wirejson"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// BeforeEncoding calls a function before each of a procedure's responses is encoded as JSON. It must be called before [Server.Serve].
func (s *Server) BeforeEncoding(procedure string, before func()) {
	s.CorruptResponses(procedure, func(proto.Message) { before() })
}

// CorruptResponses is [Server.BeforeEncoding] for a function that may change the response.
func (s *Server) CorruptResponses(procedure string, change func(proto.Message)) {
	marshal := func(message proto.Message) ([]byte, error) {
		change(message)
		return wirejson.Marshal(message)
	}
	s.handleWith(procedure, &codec{"json", marshal, unmarshalJSON, nil})
}

// CorruptLibrarysCopy lets a function change a procedure's JSON requests just before our codec gets them.
func (s *Server) CorruptLibrarysCopy(procedure string, change func([]byte)) {
	s.handleWith(procedure, lateCodec{&codec{"json", wirejson.Marshal, unmarshalJSON, nil}, change})
}

type lateCodec struct {
	*codec
	before func([]byte)
}

func (c lateCodec) Unmarshal(b []byte, message any) error {
	c.before(b)
	return c.codec.Unmarshal(b, message)
}

func (s *Server) handleWith(procedure string, c connect.Codec) {
	_, handler := rpc.NewLedgerServiceHandler(ledgerService{s}, connect.WithCodec(c), connect.WithInterceptors(interceptor{}))
	s.handleService(procedure, handler)
}
