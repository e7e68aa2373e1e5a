package api

import (
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/front/preauth"
	"github.com/ledgerlog/ledgerlog/internal/front/wirejson"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// ShortenTimeouts sets how long a request's body may take to arrive, and how long a response may
// stay unread. It must be called before [Server.Serve].
func (s *Server) ShortenTimeouts(arrival, unread time.Duration) {
	s.bodyTimeout, s.unreadTimeout = arrival, unread
}

// MaxHandshakes is how many handshakes may be under way.
const MaxHandshakes = maxUnauthenticated

// QueueEveryHandshake makes each new socket wait for a place, as if all were taken for good. It returns a function
// that counts those sockets. It must be called before [Server.Serve].
func (s *Server) QueueEveryHandshake() (queued func() int) {
	s.preauth = preauth.New(preauth.Limits{Queued: maxQueued, Lifetime: time.Hour}, s.options.Logger)
	return s.preauth.Open
}

// ClosePending closes the connections that have not been admitted.
func (s *Server) ClosePending() {
	var pending []*clientConn
	s.connections.mu.Lock()
	for _, conns := range s.connections.pending.byTenant {
		for e := conns.Front(); e != nil; e = e.Next() {
			pending = append(pending, e.Value.(*clientConn))
		}
	}
	s.connections.mu.Unlock()
	for _, c := range pending {
		c.Close()
	}
}

// CorruptJSON lets a test change the calls to one procedure: before the body is read, and after each decoding.
// It must be called before [Server.Serve].
func (s *Server) CorruptJSON(procedure string, arriving func(*http.Request), decoded func([]byte, proto.Message)) {
	unmarshal := func(b []byte, message proto.Message) error {
		defer decoded(b, message)
		return unmarshalJSON(b, message)
	}
	_, handler := rpc.NewLedgerServiceHandler(ledgerService{s}, connect.WithCodec(&codec{"json", wirejson.Marshal, unmarshal, nil}), connect.WithInterceptors(interceptor{}))
	s.handleService(procedure, handler)
	routes := s.mux
	s.mux = http.NewServeMux()
	s.mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		arriving(r)
		routes.ServeHTTP(w, r)
	})
}
