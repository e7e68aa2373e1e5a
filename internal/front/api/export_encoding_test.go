package api

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/front/wirejson"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// BeforeEncoding calls a function before each of a procedure's responses is encoded as JSON. It must be called before [Server.Serve].
func (s *Server) BeforeEncoding(procedure string, before func()) {
	marshal := func(message proto.Message) ([]byte, error) {
		before()
		return wirejson.Marshal(message)
	}
	_, handler := rpc.NewLedgerServiceHandler(ledgerService{s}, connect.WithCodec(&codec{"json", marshal, unmarshalJSON, nil}), connect.WithInterceptors(interceptor{}))
	s.handleService(procedure, handler)
}
