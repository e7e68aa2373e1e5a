package balancer

import (
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	"github.com/ledgerlog/ledgerlog/internal/front/clientflow"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// minHedgeDelay is the least wait before a hedge, by verb. Reads wait for the replica's own execution,
// and look-ups for its disk too. A brief delay in either is not worth a switch.
var minHedgeDelay = [Verbs]time.Duration{pb.Verb_VERB_BALANCES: pingAfter, pb.Verb_VERB_LOOKUPS: StallTimeout}

// HedgeTimer returns what the client knows of a verb's usual latency.
func (b *Balancer) HedgeTimer(verb pb.Verb) *clientflow.HedgeTimer { return &b.hedgeTimers[verb] }

// OverdueAt returns when a request that was sent on a link should be hedged on the other link.
func (b *Balancer) OverdueAt(l *Link, verb pb.Verb, sent, now timing.Instant) timing.Instant {
	switch {
	case verb == pb.Verb_VERB_READ_LOG: // which waits for as long as nothing is written
		return timing.Never
	case l == b.spare && l.beaten == 0: // the link was left in good order, and will answer
		return timing.Never
	case l == b.spare || b.IsStalledOn(l, verb, now):
		return now
	}
	// During a slow callback, and after a pause of this process, responses may be lying unread.
	readsFrom := b.resumed
	if began := timing.Instant(l.callbacksBegan.Load()); began != 0 && now.Since(began) > timing.Resolution {
		readsFrom = now
	}
	return max(sent.Add(max(b.hedgeTimers[verb].Delay(), minHedgeDelay[verb])), readsFrom.Add(timing.Resolution), l.refusingUntil)
}

// Beaten records that the spare has answered a request which this active link has not. The spare takes over,
// unless [Link.CaughtUp] follows within a margin: when a pause of the primary ends, both copies are answered together.
func (l *Link) Beaten(now timing.Instant) { l.beaten = now }

// CaughtUp records that the link has answered the request on which it was beaten.
func (l *Link) CaughtUp() { l.beaten = 0 }
