package api

import (
	"bytes"
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// stuckLimit is how long a client may leave its responses unread before it is disconnected.
const stuckLimit = 30 * time.Second

// runPeriodicChecks tells clients when the replica's health changes, and disconnects clients that
// have stopped reading. Polling from one goroutine keeps deadlines and timers off the path of a
// request.
func (s *Server) runPeriodicChecks() {
	healthTicker, stuckTicker := time.NewTicker(healthPeriod), time.NewTicker(time.Second)
	defer healthTicker.Stop()
	defer stuckTicker.Stop()
	defer s.surge.end()
	for {
		select {
		case <-healthTicker.C:
			s.threads.rescue()
			s.surge.follow(s.preauth.Open())
			s.followRedirect()
			s.refreshHealth()
			s.quota.ticks.Add(1)
		case <-stuckTicker.C:
			s.evictStuck()
		case <-s.closed.Done():
			return
		}
	}
}

// refreshHealth reads the replica's health, announces it to every session if it has changed, and
// returns it.
func (s *Server) refreshHealth() *pb.Health {
	s.mu.Lock()
	defer s.mu.Unlock()
	report, id := s.state.Status(), s.state.LogID()
	var logID []byte
	if id != (vsr.LogID{}) {
		logID = id[:]
	}
	readiness := pb.Readiness_READINESS_UNAVAILABLE
	switch {
	case s.draining.Err() != nil:
	case report.Ready:
		readiness = pb.Readiness_READINESS_READY
	case report.Role.Seated():
		readiness = pb.Readiness_READINESS_WAITING
	}
	s.preauth.Shed(report.Role == status.Recovering)
	old := s.health.Load()
	sameLog := bytes.Equal(old.GetLogId(), logID) && (old.GetPredecessorLogId() == nil) == (report.Predecessor == nil)
	addresses, removed := announcements(&report)
	sameCluster := slices.Equal(old.GetAddresses(), addresses) && slices.Equal(old.GetRemovedSlots(), removed)
	sameState := old.GetReadiness() == readiness && old.GetDegraded() == report.Degraded
	var revoked []byte
	if credentials := s.options.Credentials; credentials != nil {
		revoked = credentials.StatementForClients()
	}
	sameCluster = sameCluster && bytes.Equal(old.GetRevokedReplicas(), revoked)
	if newFronts := s.refreshFronts(&report); sameState && sameLog && sameCluster && !newFronts {
		return old
	}
	health := &pb.Health{Readiness: readiness, LogId: logID, Slot: uint32(report.Slot), Degraded: report.Degraded, KeepsAllHistory: true, KeepsIds: true}
	health.Addresses, health.RemovedSlots, health.RevokedReplicas = addresses, removed, revoked
	if predecessor := report.Predecessor; predecessor != nil {
		health.PredecessorLogId, _ = hex.DecodeString(predecessor.LogID) // the replica wrote it
		health.PredecessorPosition = predecessor.Position
	}
	for _, fork := range report.Forks {
		id, _ := hex.DecodeString(fork.LogID) // likewise
		health.Forks = append(health.Forks, &pb.Fork{LogId: id, SharedThrough: fork.Position})
	}
	s.health.Store(health)
	for session := range s.sessions {
		session.announce()
	}
	return health
}

// evictStuck disconnects slow consumers. It must be called once a second.
func (s *Server) evictStuck() {
	for _, session := range s.listSessions() {
		if time.Duration(session.countStalledSecond())*time.Second >= stuckLimit {
			session.abort()
		}
	}
}

func (s *Server) listSessions() []*session {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.sessions))
}

// register adds a session to the server's set. It returns false if the server has closed.
func (s *Server) register(session *session) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sessions[session] = struct{}{}
	return s.closed.Err() == nil
}

func (s *Server) unregister(session *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sessions, session)
}
