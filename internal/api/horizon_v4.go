package api

import (
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/h2"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Before cluster version 5, a write that arrives late is harmless only if it names a horizon from before it
// was sent (see package gateway). A stock client names none, so the server takes one from the latest moment that
// is certain to precede the sending. No clock is involved. That moment is:
//
//   - for a connection's first requests, when the connection was accepted, since the TLS handshake
//     comes after that;
//   - on HTTP/2, when the server sent the last PING that the client had echoed before the request;
//   - on HTTP/1, when the server read the request before, since a client waits for each response.
//
// The server keeps those horizons fresh, so that a prompt request is not refused. It pings HTTP/2
// connections when the horizon has moved, and closes an idle HTTP/1 connection whose horizon has expired.
//
// From version 5 on, the horizon stands still at the first position whose id is kept. Nothing is renewed any more.
// Clients are still told that horizon, because those of the last release name one in every write.

const (
	// The pause between two rounds of renewals is minRenewalGap, and renewalGapEach more for each
	// connection. So a replica sends at most 5,000 pings a second.
	minRenewalGap  = 50 * time.Millisecond
	renewalGapEach = 200 * time.Microsecond
	// maxPastHorizons bounds a [horizonHistory].
	maxPastHorizons = 16
)

// A horizonBackend's methods are those of [replica.Horizons]. They never wait for the replica's loop.
type horizonBackend interface {
	Horizon() ledger.Position
	LocalHorizon() ledger.Position
	HorizonExpired(horizon ledger.Position) bool
	FinalHorizon() (ledger.Position, time.Duration)
}

// horizonOf returns the horizon that writes should name now. It is never zero, which would name none.
func horizonOf(backend Backend) ledger.Position { return max(backend.Horizon(), 1) }

// keepsIDs reports whether the cluster has reached version 5.
func (s *Server) keepsIDs() bool {
	final, _ := s.backend.FinalHorizon()
	return final != 0
}

// neverExpires reports whether a horizon cannot be the reason why a write is stale.
func (s *Server) neverExpires(horizon ledger.Position) bool {
	return s.keepsIDs() && !s.backend.HorizonExpired(horizon)
}

// An origin is the connection that a request came on, and a horizon from before the request was sent.
type origin struct {
	socket  *clientConn
	horizon ledger.Position
}

// An upgradeWatch finds out whether this process began after the upgrade to version 5. None of its connections can
// then hold a write from before the upgrade, even if the connection got an early horizon from a replica that was still blank.
type upgradeWatch struct {
	began      time.Time   // when the server was made
	servedAtV4 atomic.Bool // the replica has been ready before version 5, which settles the matter without a clock
	beganAfter atomic.Bool
}

// horizonFrom returns the horizon of a write that names none, given the horizon of its connection.
func (s *Server) horizonFrom(connection ledger.Position) replica.Horizon {
	final, age := s.backend.FinalHorizon()
	if w := &s.upgradeWatch; connection < final && !w.servedAtV4.Load() && (w.beganAfter.Load() || time.Since(w.began) < age) {
		w.beganAfter.Store(true)
		connection = final
	}
	return replica.Horizon{Position: connection, Renewable: true}
}

// outlived reports whether a write that names no horizon is stale, given the horizon of its connection.
func (s *Server) outlived(connection ledger.Position) bool {
	return s.backend.HorizonExpired(s.horizonFrom(connection).Position)
}

// originOf must be called at most once for a request, before any of the response is written.
func (s *Server) originOf(w http.ResponseWriter, r *http.Request) origin {
	socket := socketOf(r)
	if horizon, stamped := h2.StampOf(r.Context()); stamped {
		return origin{socket, ledger.Position(horizon)}
	}
	horizon, next := ledger.Position(socket.horizon.Load()), horizonOf(s.backend)
	// A replica that lags behind the primary's horizon cannot tell by its own history whether a request is late.
	lagging := next > max(horizon, s.backend.LocalHorizon())
	if lagging || s.outlived(horizon) {
		// This request may be very late, and so may one that the client has pipelined behind it.
		w.Header().Set("Connection", "close")
	} else {
		socket.horizon.Store(uint64(next))
	}
	return origin{socket, horizon}
}

// renewHorizon gives the present horizon to the requests that an HTTP/2 client sends after the
// server's next response. On HTTP/1, every timely request does that.
func (s *Server) renewHorizon(socket *clientConn) {
	if conn := socket.http2.Load(); conn != nil {
		conn.SendStamp(uint64(horizonOf(s.backend)))
	}
}

// trackIdle is the [http.Server.ConnState] of the HTTP/1 server.
func (s *Server) trackIdle(conn net.Conn, state http.ConnState) {
	if socket := conn.(*httpConn).socket; state == http.StateIdle {
		s.idleHTTP1.Store(socket, nil)
	} else {
		s.idleHTTP1.Delete(socket)
	}
}

// keepHorizonsFresh runs until the server closes, or until it has given every connection the final horizon.
func (s *Server) keepHorizonsFresh() {
	for count, done := 0, false; !done; {
		select {
		case <-time.After(minRenewalGap + time.Duration(count)*renewalGapEach):
		case <-s.closed.Done():
			return
		}
		horizon := horizonOf(s.backend)
		if horizon > 1 {
			count = s.renewHorizons(horizon)
		}
		final, _ := s.backend.FinalHorizon()
		done = horizon == final
	}
}

// renewHorizons makes one round of renewals, and returns how many connections it has looked at.
func (s *Server) renewHorizons(horizon ledger.Position) (count int) {
	conns := s.listHTTP2()
	for conn := range conns {
		conn.SendStamp(uint64(horizon))
	}
	for key := range s.idleHTTP1.Range {
		count++
		if socket := key.(*clientConn); s.outlived(ledger.Position(socket.horizon.Load())) {
			socket.Close()
		}
	}
	return count + len(conns)
}

// horizonFor returns the horizon of a write on a batch stream.
func (s *session) horizonFor(request *pb.StreamRequest) replica.Horizon {
	if named := request.GetHorizon(); named != 0 {
		return replica.Horizon{Position: ledger.Position(named)}
	}
	return s.server.horizonFrom(s.horizon)
}

// reliesOnOutlivedHorizon reports whether a write relies on the session's horizon, and that horizon has expired. The session
// must then end with the replica's answer: the requests behind that write may be just as old, and nothing on this stream can show otherwise.
//
// Only the replica refuses a write as stale, because only its loop knows whether it is ready to judge.
func (s *session) reliesOnOutlivedHorizon(request *pb.StreamRequest) bool {
	return request.GetVerb() == pb.Verb_VERB_SUBMIT && request.GetHorizon() == 0 && s.server.outlived(s.horizon)
}

// tellHorizons completes the response to a request with some verb.
func (s *Server) tellHorizons(out *pb.StreamResponse, verb pb.Verb) {
	out.Horizon, out.PastHorizons = uint64(s.backend.Horizon()), nil
	if verb != pb.Verb_VERB_PING && out.GetFailure().GetReason() != pb.Reason_REASON_STALE {
		return
	}
	s.observeHorizon()
	out.PastHorizons = s.horizons.list()
	// This entry holds for calls that began before this process did.
	if final, age := s.backend.FinalHorizon(); final != 0 {
		out.PastHorizons = append(out.PastHorizons, &pb.PastHorizon{Horizon: uint64(final), AgeMicros: uint64(age.Microseconds())})
	}
}

// A horizonHistory remembers when the horizon moved. From it, a client that was not listening learns
// where the duplicate window began when its call did. The history errs only toward earlier horizons,
// which are safe: a move is noticed late, and some moves are forgotten.
type horizonHistory struct {
	mu    sync.Mutex
	moves []horizonMove // oldest first, with rising positions
}

type horizonMove struct {
	to ledger.Position
	at time.Time
}

func (s *Server) observeHorizon() {
	s.horizons.observe(horizonOf(s.backend), s.backend.HorizonExpired)
	if s.Ready() && !s.health.Load().GetKeepsIds() {
		s.upgradeWatch.servedAtV4.Store(true)
	}
}

func (h *horizonHistory) observe(horizon ledger.Position, expired func(ledger.Position) bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if n := len(h.moves); n > 0 && horizon <= h.moves[n-1].to {
		return
	}
	now := time.Now()
	h.moves = slices.DeleteFunc(h.moves, func(m horizonMove) bool { return expired(m.to) })
	if len(h.moves) == maxPastHorizons {
		i := h.leastUseful(now)
		h.moves = slices.Delete(h.moves, i, i+1)
	}
	h.moves = append(h.moves, horizonMove{horizon, now})
}

// leastUseful returns the index of the move whose neighbours are closest in time, relative to their age.
func (h *horizonHistory) leastUseful(now time.Time) int {
	gap := func(i int) float64 {
		return float64(h.moves[i+1].at.Sub(h.moves[i-1].at)) / float64(now.Sub(h.moves[i-1].at)+1)
	}
	least := 1
	for i := 2; i < len(h.moves)-1; i++ {
		if gap(i) < gap(least) {
			least = i
		}
	}
	return least
}

func (h *horizonHistory) list() []*pb.PastHorizon {
	h.mu.Lock()
	defer h.mu.Unlock()
	list := make([]*pb.PastHorizon, len(h.moves))
	for i, m := range h.moves {
		list[i] = &pb.PastHorizon{Horizon: uint64(m.to), AgeMicros: uint64(time.Since(m.at).Microseconds())}
	}
	return list
}
