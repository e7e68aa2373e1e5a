package api

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/front/wirejson"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// DecodingTurns is how many requests of one size a certificate may decode at once.
var DecodingTurns = portProcessors

// BeforeDecoding calls a function before each of a procedure's requests is decoded from JSON. It must be called before [Server.Serve].
func (s *Server) BeforeDecoding(procedure string, before func()) {
	unmarshal := func(data []byte, message proto.Message) error {
		before()
		return unmarshalJSON(data, message)
	}
	_, handler := rpc.NewLedgerServiceHandler(ledgerService{s}, connect.WithCodec(&codec{"json", wirejson.Marshal, unmarshal, nil}), connect.WithInterceptors(interceptor{}))
	s.handleService(procedure, handler)
}

// Threads returns how many threads the port has started.
func (s *Server) Threads() int {
	s.threads.mu.Lock()
	defer s.threads.mu.Unlock()
	return len(s.threads.threads)
}
