package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// newSlowedRace returns a race whose donors are tight, so that its copy has lost a pin and has begun to slow the writes.
func newSlowedRace(t *testing.T) receiptsRace {
	c := newHoldsRace(t, 1.25, 15*time.Second)
	c.leaveDonorsNoRoom()
	if !c.payUntil(100*time.Second, func() bool { return c.copyReport().MaxLogRate > 0 }) {
		t.Fatalf("the copy slows no writes: %+v", c.copyReport())
	}
	return c
}

// payInBatches sends the race's load as one batch in each interval, and reports whether the wiped replica votes in time.
func (c receiptsRace) payInBatches(limit, interval time.Duration) bool {
	for deadline := c.now + limit; c.now < deadline && !c.seated(c.wiped.slot); c.runFor(interval) {
		ops := make([]*operation, c.perSecond*int(interval/time.Second))
		for i := range ops {
			ops[i] = c.next()
		}
		c.write(c.primary(), ops...)
	}
	return c.seated(c.wiped.slot)
}

func TestACopyPinsAgainAndSlowsNoWritesOnceDonorsHaveRoom(t *testing.T) {
	t.Parallel()
	c := newSlowedRace(t)
	for _, donor := range c.machines[:3] {
		if donor != c.wiped {
			donor.disk.fs.SetCapacity(1024 * mebibyte)
		}
	}
	pinsFreely := func() bool {
		report := c.copyReport()
		return report.Phase == status.Checkpoint && report.MaxLogRate == 0
	}
	if !c.payUntil(30*time.Second, pinsFreely) {
		t.Fatalf("the copy makes no use of the donors' room: %+v", c.copyReport())
	}
	c.requireVote(t, 300*time.Second)
}

func TestARebuildEndsBesideTightDonorsAlthoughWritesComeInLargeBatches(t *testing.T) {
	t.Parallel()
	c := newSlowedRace(t)
	primary := c.primary()
	if !c.payInBatches(300*time.Second, 2*time.Second) {
		t.Errorf("the replica has no vote: %+v", c.copyReport())
	}
	if c.primary() != primary {
		t.Error("the primary was replaced")
	}
}

func TestARebuildEndsBesideTightDonorsAlthoughBatchesAreManySecondsApart(t *testing.T) {
	knownbug.Open(t, "large-batches-escape-the-slowdown")
	if c := newSlowedRace(t); !c.payInBatches(400*time.Second, 5*time.Second) {
		t.Errorf("the replica has no vote: %+v", c.copyReport())
	}
}

func TestSlowedWritesKeepAnEighthOfALoadThatRises(t *testing.T) {
	knownbug.Open(t, "slowed-writes-fall-far-below-an-eighth")
	const span, rise = 10 * time.Second, 20
	c := newSlowedRace(t)
	freeRate := float64(c.plan.replica.Rebuild.MaxRate) / 1.25
	c.perSecond *= rise
	before := c.primary().state.AppendedBytes
	c.payUntil(span, func() bool { return false })
	if share := float64(c.primary().state.AppendedBytes-before) / span.Seconds() / (rise * freeRate); share < 1.0/8 {
		t.Errorf("writes keep %.3f of their rate", share)
	}
}
