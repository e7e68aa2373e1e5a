package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
)

// Entries get through in time, since a gap is sent again at once. A lost answer is not, so its gateway must ask again.
func TestNoLateWriteFailsBesideAPrimaryThatLosesSomeFrames(t *testing.T) {
	t.Parallel()
	for _, members := range []int{3, 5, 7} {
		c := newGreyCluster(t, members, 0)
		c.serve(greyLoad, time.Second)
		primary := c.primary().slot
		c.gateways &^= only(primary)
		c.loseFrames(route{only(primary), c.everyone(), protocolClass}, 0.05)
		if took := c.serve(greyLoad, 3*progressBound); took > progressBound {
			t.Errorf("with %d members, a write that was sent %v after the fault began failed", members, took)
		}
		_ = c.abandon()
	}
}

// With few writes, no later batch shows that a batch was lost.
func TestNoLateWriteFailsBesideAPrimaryThatMissesManyForwardedWrites(t *testing.T) {
	t.Parallel()
	for _, members := range []int{3, 5, 7} {
		requireNoLateFailureOfFewWrites(t, members, (*world).into)
	}
}

func TestNoLateWriteFailsBesideAPrimaryThatLosesManyAnswers(t *testing.T) {
	t.Parallel()
	for _, members := range []int{3, 5, 7} {
		requireNoLateFailureOfFewWrites(t, members, (*world).outOf)
	}
}

func requireNoLateFailureOfFewWrites(t *testing.T, members int, direction func(*world, vsr.Slot) route) {
	c := newGreyCluster(t, members, 0)
	c.serve(greyLoad, time.Second)
	primary := c.primary().slot
	c.gateways &^= only(primary)
	lossy := direction(c.world, primary)
	lossy.classes = protocolClass
	c.loseFrames(lossy, 0.3)
	var late []*request
	var ledFor time.Duration
	view := c.view()
	for began := c.now; c.now-began < 6*progressBound; c.runFor(80 * time.Millisecond) {
		if c.view() == view {
			ledFor = c.now - began
		}
		gateway := c.preferredGateway(c.gateways)
		if gateway == nil && c.now-began > progressBound {
			t.Fatalf("no replica takes writes after %v", c.now-began)
		} else if gateway == nil {
			continue
		}
		if r := c.write(gateway, c.next()); c.now-began > progressBound {
			late = append(late, r)
		}
	}
	c.runFor(progressBound)
	sent := len(late)
	if failed := slices.DeleteFunc(late, func(r *request) bool { return r.ended && r.err == nil }); len(failed) > 0 {
		t.Errorf("%d of %d late writes failed, and the faulty primary led for %v: %v", len(failed), sent, ledFor, failed[0].err)
	}
}

func TestALoneWriteOutlastsALostFrame(t *testing.T) {
	t.Parallel()
	for name, matches := range map[string]func(*packet) bool{
		"the batch":     func(p *packet) bool { _, ok := p.message.(gateway.Forward); return ok },
		"its placement": func(p *packet) bool { _, ok := p.message.(gateway.Result); return ok },
	} {
		c := newGreyCluster(t, 3, 0)
		c.runFor(time.Second)
		lost := false
		c.intercept(func(p *packet) bool {
			loses := !lost && matches(p)
			lost = lost || loses
			return loses
		})
		call := c.write(c.follower(1).process, c.next())
		c.runFor(callDeadline)
		if !lost || !call.ended || call.err != nil {
			t.Errorf("%s was lost: %t; the write has ended: %t, with the error %v", name, lost, call.ended, call.err)
		}
	}
}
