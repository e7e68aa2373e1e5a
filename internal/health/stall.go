package health

import "time"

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

// A stallCheck tells whether this replica's writes are being answered.
type stallCheck struct {
	answeredAt   time.Duration // when a write was last answered; zero if none has been
	waitingSince time.Duration // when the first write after that answer came; zero if none has
	waitingAt    time.Duration // when a write was last seen waiting
	operations   bool          // some write since waitingSince has had operations, or was refused

	answering  bool // a write has been answered within Tuning.Stall
	unanswered bool // writes have waited for that long, and none has been answered
}

func (c *stallCheck) update(now time.Duration, tuning Tuning, s *Sample, refusing bool) {
	if s.Answered {
		c.answeredAt = now
	}
	// Writes that fail are soon sent again, so a short time without any does not end the wait.
	if s.Answered || now-c.waitingAt > tuning.Stall {
		c.waitingSince = 0
	}
	// The primary's entries outlast their callers, so a stall still shows after all callers have given up.
	unexecuted := s.HeldFor > 0 && s.Applied < s.State.Head.Index
	// A write that is refused because it would wait too long counts as waiting.
	if s.GatewayWait > 0 || unexecuted || s.RefusesLate {
		c.waitingAt = now
		if c.waitingSince == 0 {
			c.waitingSince, c.operations = now, false
		}
		c.operations = c.operations || !s.OnlySettingsWait || s.RefusesLate
	} else if brief := c.waitingAt-c.waitingSince < tuning.Stall/2; brief && !c.operations {
		c.waitingSince = 0 // the answer to a change of settings does not count as Answered, so its wait must not add to the next
	}
	c.answering = c.answeredAt != 0 && now-c.answeredAt < tuning.Stall
	// A replica that turns clients away doubts its own link, so its wait is no evidence about the cluster.
	c.unanswered = !refusing && c.waitingSince != 0 && c.waitingAt-c.waitingSince >= tuning.Stall
}
