package load

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// A lane is the calls that may share a flight. Each kind of call has the lane of its own number.
type lane int

// postsLane is for coalesced writes that may post a hold, since the Go client gives such calls a request of their own.
const postsLane = lane(recording.GetHold + 1)

// A connection is a client, and the site that the client is in. Only its pacer's sender uses it.
type connection struct {
	client caller
	site   string
	open   [postsLane + 1]*flight // by lane, the flight that is not sent yet
	listed bool                   // in its pacer's unsent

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
