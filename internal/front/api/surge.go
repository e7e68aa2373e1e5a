package api

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
)

const (
	// maxSurgeProcessors brings handshakes to eight processors, on which 8,000 need half a second.
	maxSurgeProcessors = 5
	// A surge lasts while over surgeConnections have not authenticated, and for surgeLinger more.
	// Each change of GOMAXPROCS stops the world for a moment.
	surgeConnections = 8
	surgeLinger      = 2 * time.Second
)

// A surge adds processors to the process while a crowd of clients is connecting.
type surge struct {
	processors int       // how many it adds
	until      time.Time // zero unless they have been added
}

// follow must be called regularly, with the number of connections that have not authenticated.
func (s *surge) follow(connecting int) {
	if connecting <= surgeConnections {
		if time.Now().After(s.until) {
			s.end()
		}
		return
	}
	if s.until.IsZero() {
		reactor.AddProcessors(s.processors)
	}
	s.until = time.Now().Add(surgeLinger)
}

func (s *surge) end() {
	if !s.until.IsZero() {
		s.until = time.Time{}
		reactor.AddProcessors(-s.processors)
	}
}
