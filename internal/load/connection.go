package load

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// A connection is a client, and the site that the client is in. Only its pacer's sender uses it.
type connection struct {
	client caller
	site   string
	open   [recording.GetHold + 1]*flight // by kind of call, the flight that is not sent yet
	listed bool                           // in its pacer's unsent

	unanswered *sync.WaitGroup        // the calls of client
	leavesAt   time.Duration          // when client is replaced; zero until its first call
	dial       func() (caller, error) // makes the replacement
}

// churn replaces the client if its time is up. Lifetimes are exponentially distributed. The old
// client is closed once its calls have ended, and the new client's first call waits for the handshake.
func (c *connection) churn(now, meanLifetime time.Duration) {
	if now < c.leavesAt {
		return
	}
	if c.leavesAt > 0 {
		next, err := c.dial()
		if err != nil {
			return // the same options have worked before, so the next call tries again
		}
		go func(old caller, calls *sync.WaitGroup) {
			calls.Wait()
			old.Close()
		}(c.client, c.unanswered)
		c.client, c.unanswered = next, new(sync.WaitGroup)
	}
	c.leavesAt = now + time.Duration(rand.ExpFloat64()*float64(meanLifetime)) //nolint:gosec // no secret
}
