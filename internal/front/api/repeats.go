package api

import (
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

const (
	// A client that takes turns between two fronts brings back at most half of its refused writes.
	// By chance, that would be cameBackAlone of sampledWrites less than once in a billion samples.
	sampledWrites = 64
	cameBackAlone = 56
	// sampleLifetime is how long a write has to come back, besides two lags of the front.
	sampleLifetime = time.Second
)

// A repeatSample follows a few writes that a saturated front has refused, to learn whether their clients have any other front.
type repeatSample struct {
	mu     sync.Mutex
	writes [sampledWrites]sampledWrite // direct-mapped by checksum
	back   int
	age    time.Duration
}

type sampledWrite struct {
	sum           ledger.Checksum
	refused, back bool
}

// observe takes in a write, and whether it has been refused.
func (s *repeatSample) observe(sum ledger.Checksum, refused bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch w := &s.writes[sum%sampledWrites]; {
	case !w.refused:
		if refused {
			*w = sampledWrite{sum: sum, refused: true}
		}
	case w.sum == sum && !w.back:
		w.back = true
		s.back++
	}
}

// mostCameBack must be called once in each saturationPeriod. It begins a new sample once the last is old.
func (s *repeatSample) mostCameBack(lag time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	most := s.back >= cameBackAlone
	if s.writes != [sampledWrites]sampledWrite{} {
		s.age += saturationPeriod
	}
	if most || s.age > sampleLifetime+2*lag {
		s.writes, s.back, s.age = [sampledWrites]sampledWrite{}, 0, 0
	}
	return most
}
