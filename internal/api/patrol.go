package api

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// stuckLimit is how long a client may leave its answers unread.
const stuckLimit = 30 * time.Second

// patrol tells clients when the replica's health changes, and removes those
// that have stopped reading. Doing both from here costs the hot path nothing: it
// sets no deadlines and starts no timers.
func (s *Server) patrol() {
	often, seldom := time.NewTicker(healthPeriod), time.NewTicker(time.Second)
	defer often.Stop()
	defer seldom.Stop()
	for {
		select {
		case <-often.C:
			s.refresh()
			s.budget.rounds.Add(1)
		case <-seldom.C:
			s.evictStuck()
		case <-s.closed.Done():
			return
		}
	}
}

// refresh brings the health up to date, and announces it if it has changed.
func (s *Server) refresh() *pb.Health {
	s.mu.Lock()
	defer s.mu.Unlock()
	report, id := s.backend.Status(), s.backend.LogID()
	var logID []byte
	if id != (vsr.LogID{}) {
		logID = id[:]
	}
	readiness := pb.Readiness_READINESS_UNAVAILABLE
	switch {
	case s.leaving.Err() != nil:
	case report.Ready:
		readiness = pb.Readiness_READINESS_READY
	case report.Role.Votes():
		readiness = pb.Readiness_READINESS_WAITING
	}
	if old := s.health.Load(); old.GetReadiness() == readiness && old.GetDegraded() == report.Degraded && bytes.Equal(old.GetLogId(), logID) {
		return old
	}
	health := &pb.Health{Readiness: readiness, LogId: logID, Slot: uint32(report.Slot), Degraded: report.Degraded}
	s.health.Store(health)
	for session := range s.sessions {
		session.announce()
	}
	return health
}

func (s *Server) evictStuck() {
	for _, session := range s.listSessions() {
		if time.Duration(session.stuck())*time.Second >= stuckLimit {
			session.abort()
		}
	}
}

func (s *Server) listSessions() []*session {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.sessions))
}

// enlist returns false if the server has closed.
func (s *Server) enlist(session *session) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sessions[session] = struct{}{}
	return s.closed.Err() == nil
}

func (s *Server) delist(session *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sessions, session)
}
