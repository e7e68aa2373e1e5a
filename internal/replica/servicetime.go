package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// serviceTime is the running time without the stalls of execution. The log ages by it.
//
// A primary that cannot execute keeps leading if no other replica can do better. It answers
// no write, so no client can retry one successfully. If history aged meanwhile, a write
// could expire before anybody had been told of it, and its retry would run again.
type serviceTime struct {
	maxWait time.Duration // a longer wait for execution is a stall
	elapsed time.Duration // never goes back, and only its differences have meaning

	running time.Duration // the running time at the last call of advance
	applied vsr.Index     // the last entry that had been executed then
	waited  time.Duration // for the entry after that one
}

// advance takes in the running time, the last entry executed, and the last entry in the log.
func (s *serviceTime) advance(running time.Duration, applied, head vsr.Index) {
	step := running - s.running
	if applied != s.applied || applied >= head {
		s.waited = 0
	}
	if applied < head {
		step = min(step, s.maxWait-s.waited)
		s.waited += step
	}
	s.running, s.applied = running, applied
	s.elapsed += step
}
