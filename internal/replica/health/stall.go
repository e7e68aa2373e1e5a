package health

import (
	"cmp"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A contactCheck tells whether a follower has only old news of its primary. On a very thin link a
// heartbeat arrives now and then, seconds late, and is no sign that a write would be answered. So a
// follower that has lost its primary serves again only once it exchanges fresh beacons with a primary.
type contactCheck struct {
	served   bool // the replica has been fit to serve
	lapsed   bool // it has since been unfit, and has not been fit and exchanging beacons again
	doubtful bool
}

func (c *contactCheck) update(s *Sample, exchangesBeacons bool) {
	current := s.State.Leading || exchangesBeacons
	c.served = c.served || s.Serving
	c.lapsed = c.served && (!s.Serving || c.lapsed && !current)
	c.doubtful = c.lapsed && !current
}

// A stallCheck tells whether this replica's writes are being answered. Operations and other entries have
// separate waits: a checkpoint that commits neither ends nor prolongs a wait of operations.
type stallCheck struct {
	answeredAt time.Duration // when a write was last answered; zero if none has been
	applied    vsr.Index     // as of the last sample
	operations waitSpan
	others     waitSpan // changes of settings, checkpoints and the archive's progress

	answering  bool // a write has been answered within Tuning.Stall
	unanswered bool // writes have waited for that long, and none has been answered
}

// A waitSpan is the time for which requests have waited without progress.
type waitSpan struct {
	first time.Duration // when a request was first seen waiting; zero if none has been
	last  time.Duration // when a request was last seen waiting
}

// update reports whether the span has reached limit. Requests that fail are soon sent again, so only a pause of limit ends the span.
func (w *waitSpan) update(now, limit time.Duration, waiting, progressed bool) bool {
	if progressed || now-w.last > limit {
		w.first = 0
	}
	if waiting {
		w.first, w.last = cmp.Or(w.first, now), now
	}
	return w.first != 0 && w.last-w.first >= limit
}

// excuseUntil disregards the time for which requests have waited before a given moment.
func (w *waitSpan) excuseUntil(moment time.Duration) {
	if w.first != 0 {
		w.first = max(w.first, moment)
	}
}

// answering reports whether a peer had lately answered a write when its last beacon arrived. A stale beacon tells of older answers.
func (p *Peer) answering() bool { return p.Progress.Answering && !p.stale() }

// noteLostGateways disregards the waits from while a peer, which has since fallen silent, was still answering writes.
// A primary sees the writes of every gateway wait, but only the answers to its own.
func (c *stallCheck) noteLostGateways(now time.Duration, peers *Monitor) {
	for slot := range peers.gateways().All {
		if p := peers.Peer(slot); p.answering() && !peers.Alive(now, slot) {
			c.operations.excuseUntil(p.heardAt)
			c.others.excuseUntil(p.heardAt)
		}
	}
}

func (c *stallCheck) update(now time.Duration, tuning Tuning, s *Sample, refusing bool) {
	if s.Answered {
		c.answeredAt = now
	}
	// The primary's entries outlast their callers, so a stall still shows after all callers have given up.
	unexecuted := s.HeldFor > 0 && s.Applied < s.State.Head.Index
	waiting := s.GatewayWait > 0 || unexecuted
	// A write that is refused because it would wait too long counts as waiting.
	operationsStalled := c.operations.update(now, tuning.Stall, waiting && !s.OnlySettingsWait || s.RefusesLate, s.Answered)
	othersStalled := c.others.update(now, tuning.Stall, waiting, s.Answered || s.Applied > c.applied)
	c.applied = s.Applied
	c.answering = c.answeredAt != 0 && now-c.answeredAt < tuning.Stall
	// A replica that turns clients away doubts its own link, so its wait is no evidence about the cluster.
	c.unanswered = !refusing && (operationsStalled || othersStalled)
}
