package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestStatusBlamesNoRightClockBesideASlowOne(t *testing.T) {
	s := &script{t: t}
	s.playAll(`
		cluster 5
		write w at 0
		wait 3
		power-cut all
		skew 2 -36000
		start 0,1,2
		wait 2
		plan-resume 0 without 3,4
		confirm-resume 0 without 3,4
		await votes 0,1,2
		wait 10`)
	advice := strings.Join(s.askStatus().Advice, "\n")
	if strings.Contains(advice, "The clock of replica 0") || strings.Contains(advice, "The clock of replica 1") || !strings.Contains(advice, "The clocks disagree") {
		t.Errorf("only the clock of replica 2 is wrong, and status says:\n%s", advice)
	}
}

func TestStatusCountsNoSpareBehindAShaperWithALargeBurst(t *testing.T) {
	knownbug.Open(t, "operator-status-counts-a-spare-that-is-too-slow")
	c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
	primary, slow := only(c.primary().slot), only(c.follower(3).slot)|only(c.follower(4).slot)
	for slot := range slow.each {
		c.thinLink(route{primary, only(slot), allClasses}, linkBytes*8/10)
		c.shapeLink(route{c.everyone() &^ primary, only(slot), allClasses}, linkBytes/8, 256<<10)
	}
	c.offer(2*linkCapacity, 20*time.Second)
	c.failAsStatusAllows(t, 2*linkCapacity, false)
}

func TestStatusDoesNotBlameASoundNetworkAfterInit(t *testing.T) {
	s := &script{t: t}
	s.playLines("cluster 5 blank", "init 0")
	var advice string
	if s.runUntil(10*election, func() bool {
		advice = strings.Join(s.askStatus().Advice, "\n")
		return strings.Contains(advice, "network")
	}) {
		t.Errorf("init has returned, and status says:\n%s", advice)
	}
}

// The last write goes through a follower, so the primary sees that write wait, and not its answer.
func TestStatusReportsNoStallWhileAQuietClusterFreesHistory(t *testing.T) {
	c := newFiniteCluster(t, 0)
	c.offer(fillRate, 8*time.Second)
	c.runFor(12 * time.Second)
	c.plan.jobTime[work.Apply] = 120 * time.Millisecond // busy processors
	c.retain(mebibyte)
	must(c.answer(c.write(c.follower(1).process, c.next())))
	if c.runUntil(8*time.Second, func() bool { return c.overview().Stalled }) {
		began := c.now
		err := c.answer(c.write(c.primary(), c.next()))
		t.Errorf("status says that writes are not committing, and a write ends after %v with the error %v", c.now-began, err)
	}
}
