package api

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// drainRate is how many connections a second [Server.DrainSlowly] sends away, if it has the time. Their handshakes
// then take about half a processor elsewhere (journal/fronts.md).
const drainRate = 1000

// DrainSlowly asks clients to move, one connection after another, and serves the rest meanwhile. It ends within
// the given time. Close the listener first, so that no client comes back, and call [Server.Drain] afterwards.
func (s *Server) DrainSlowly(ctx context.Context, within time.Duration) {
	var leavers []func()
	for conn := range s.listHTTP2() {
		leavers = append(leavers, conn.Shutdown)
	}
	for _, session := range s.listSessions() {
		leavers = append(leavers, session.sendAway)
	}
	for range s.connections.admittedCount() - len(leavers) {
		leavers = append(leavers, func() { s.http1Leavers.Add(1) })
	}
	rand.Shuffle(len(leavers), func(i, j int) { leavers[i], leavers[j] = leavers[j], leavers[i] }) //nolint:gosec // no secret
	began, gap := time.Now(), min(time.Second/drainRate, within/time.Duration(len(leavers)+1))
	for i, leave := range leavers {
		if ctx.Err() != nil {
			return
		}
		time.Sleep(time.Until(began.Add(time.Duration(i) * gap)))
		leave()
	}
}

// sendAwayHTTP1 ends an HTTP/1 connection with its next response, if it is the turn of such a connection to move.
func (s *Server) sendAwayHTTP1(w http.ResponseWriter, r *http.Request) {
	if due := s.http1Leavers.Load(); due > 0 && r.ProtoMajor == 1 && s.http1Leavers.CompareAndSwap(due, due-1) {
		w.Header().Set("Connection", "close")
	}
}

// sendAway tells the session's client to use another server.
func (s *session) sendAway() {
	s.leaving.Store(true)
	s.announce()
}

// shownHealth returns the server's health as this session's client is to hear it.
func (s *session) shownHealth(health *pb.Health) *pb.Health {
	if s.leaving.Load() && health != nil {
		health = proto.CloneOf(health)
		health.Readiness = pb.Readiness_READINESS_UNAVAILABLE
	}
	if len(health.GetForks()) > 0 && !s.readsForks.Load() {
		health = proto.CloneOf(health)
		health.Forks = nil
	}
	if health.GetReadiness() != pb.Readiness_READINESS_READY {
		return health
	}
	if fronts := s.frontsToTell(); fronts != nil {
		health = proto.CloneOf(health)
		health.Fronts = fronts
	}
	return health
}
