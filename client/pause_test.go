package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// offer makes a call of 100 payments every 10 ms, and returns how many calls it made.
func offer(c *client.Client, span, timeout time.Duration, ends *tally) (calls int64) {
	for range span / (10 * time.Millisecond) {
		c.SubmitAsync(time.Now().Add(timeout), payments(100), ends.count)
		time.Sleep(10 * time.Millisecond)
		calls++
	}
	return calls
}

// pause has the replica hold a call for a second, and refuse every call afterwards.
func (w *world) pause(c *client.Client) {
	w.machines[0].Set(apitest.Hung)
	time.AfterFunc(time.Second, func() { w.machines[0].Set(apitest.Healthy) })
	_, err := c.Transfer(w.Context(), payment())
	w.must(err)
	w.machines[0].Set(apitest.Overloaded)
}

func TestCallsThatHaveTheTimeOutlastTheRefusalsAfterAPause(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c, m := w.connected(client.Options{}), w.machines[0]
		w.pause(c)
		var patient, hurried tally
		c.SubmitAsync(time.Now().Add(900*time.Millisecond), payments(300), hurried.count)
		calls := offer(c, 2*time.Second, 10*time.Second, &patient)
		m.Set(apitest.Healthy)
		time.Sleep(time.Second)
		if patient.answered.Load() != calls || hurried.refused.Load() != 1 {
			w.Errorf("%d of %d patient calls were answered, and %d hurried calls refused", patient.answered.Load(), calls, hurried.refused.Load())
		}
	})
}

func TestABacklogIsNotSentAllAtOnceToAReplicaThatRefusesIt(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c, m := w.connected(client.Options{}), w.machines[0]
		w.pause(c)
		offer(c, time.Second, 10*time.Second, new(tally))
		m.Set(apitest.Hung)
		before, _ := m.Seen()
		time.Sleep(400 * time.Millisecond)
		if after, _ := m.Seen(); after != before+1 {
			w.Errorf("%d requests were sent, want 1", after-before)
		}
	})
}

func TestAnOverloadThatOutlastsAPausesBacklogFailsCallsAtOnce(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c := w.connected(client.Options{})
		w.pause(c)
		var ends tally
		// A few answers show that the cluster is working.
		for range 30 {
			w.machines[0].Set(apitest.Healthy)
			_, err := c.Transfer(w.Context(), payment())
			w.must(err)
			w.machines[0].Set(apitest.Overloaded)
			time.Sleep(400 * time.Millisecond)
		}
		calls := offer(c, 2*time.Second, time.Minute, &ends)
		time.Sleep(100 * time.Millisecond)
		if ends.refused.Load() != calls {
			w.Errorf("%d of %d calls were refused", ends.refused.Load(), calls)
		}
	})
}

func TestAPauseDuringAnOverloadMakesNoCallWait(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c := w.connected(client.Options{})
		w.overload(c)
		w.pause(c)
		var ends tally
		calls := offer(c, time.Second, time.Minute, &ends)
		time.Sleep(100 * time.Millisecond)
		if ends.refused.Load() != calls {
			w.Errorf("%d of %d calls were refused", ends.refused.Load(), calls)
		}
	})
}

// Under a heavy overload a client may get only refusals for seconds, while the cluster commits the writes of others.
func TestRefusalsWhileTheLogGrowsAreNoPause(t *testing.T) {
	inWorld(t, threeSites, func(w *world) {
		only := func(m *machine) *client.Client {
			c, err := client.New(client.Options{Addresses: []string{m.address}, Dial: func(context.Context, string) (net.Conn, error) { return m.dial() }})
			w.must(err)
			w.Cleanup(func() { c.Close() })
			w.must(c.Connect(w.Context()))
			return c
		}
		c, other := only(w.machines[0]), only(w.machines[1])
		w.machines[0].Set(apitest.Hung)
		var ends tally
		c.SubmitAsync(time.Now().Add(time.Minute), payments(100), ends.count)
		offer(other, 700*time.Millisecond, time.Minute, new(tally))
		w.machines[0].Set(apitest.Overloaded)
		calls := 1 + offer(c, 2*time.Second, time.Minute, &ends)
		time.Sleep(100 * time.Millisecond)
		if ends.refused.Load() != calls {
			w.Errorf("%d of %d calls were refused", ends.refused.Load(), calls)
		}
	})
}

func TestAPauseAmidTheRefusalsOfABacklogDoesNotProlongIt(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c := w.connected(client.Options{})
		w.pause(c)
		var ends tally
		// Refusals and pauses take turns, for longer than the first pause explains.
		for range 10 {
			offer(c, 200*time.Millisecond, time.Minute, new(tally))
			w.machines[0].Set(apitest.Healthy)
			offer(c, 300*time.Millisecond, time.Minute, new(tally))
			w.machines[0].Set(apitest.Hung)
			offer(c, 700*time.Millisecond, time.Minute, new(tally))
			w.machines[0].Set(apitest.Overloaded)
		}
		calls := offer(c, time.Second, time.Minute, &ends)
		time.Sleep(100 * time.Millisecond)
		if ends.refused.Load() != calls {
			w.Errorf("%d of %d calls were refused", ends.refused.Load(), calls)
		}
	})
}

// slowDown has the replica answer 10,000 payments a second for a while, and then refuse every call without a pause.
func (w *world) slowDown(c *client.Client) {
	offer(c, 5*time.Second, 10*time.Second, new(tally))
	w.machines[0].Set(apitest.Overloaded)
}

func TestCallsThatHaveTheTimeOutlastEachBriefSlowdown(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c := w.connected(client.Options{})
		for range 2 {
			w.slowDown(c)
			var ends tally
			calls := offer(c, time.Second, 10*time.Second, &ends)
			w.machines[0].Set(apitest.Healthy)
			time.Sleep(time.Second)
			if ends.answered.Load() != calls {
				w.Fatalf("%d of %d calls were answered", ends.answered.Load(), calls)
			}
		}
	})
}

func TestCallsWithAShortTimeoutDoNotWaitOutASlowdown(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c := w.connected(client.Options{})
		w.slowDown(c)
		var ends tally
		calls := offer(c, 500*time.Millisecond, time.Second, &ends)
		time.Sleep(90 * time.Millisecond)
		if ends.refused.Load() != calls {
			w.Errorf("%d of %d calls were refused", ends.refused.Load(), calls)
		}
	})
}

func TestASurgeOfAClientsOwnCallsIsNoSlowdown(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c := w.connected(client.Options{})
		w.slowDown(c)
		var ends tally
		for range 50 {
			c.SubmitAsync(time.Now().Add(time.Minute), payments(1000), ends.count)
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(400 * time.Millisecond)
		if ends.refused.Load() != 50 {
			w.Errorf("%d of 50 calls were refused", ends.refused.Load())
		}
	})
}

func TestRefusalsThatGoOnAreNoSlowdown(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c := w.connected(client.Options{})
		w.slowDown(c)
		began := time.Now()
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		_, err := c.Transfer(ctx, payment())
		if took := time.Since(began); !errors.Is(err, client.ErrRefused) || took < time.Second || took > 1600*time.Millisecond {
			w.Errorf("after %v the call ended with %v", took, err)
		}
	})
}

func TestALoadThatHasJustBegunOutlastsTheRefusalsOfAColdCluster(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c, m := w.connected(client.Options{}), w.machines[0]
		m.WriteDelay = 200 * time.Millisecond
		var ends tally
		calls := offer(c, 100*time.Millisecond, 10*time.Second, &ends)
		m.Set(apitest.Overloaded)
		calls += offer(c, 400*time.Millisecond, 10*time.Second, &ends)
		m.Set(apitest.Healthy)
		time.Sleep(2 * time.Second)
		if ends.answered.Load() != calls {
			w.Errorf("%d of %d calls were answered", ends.answered.Load(), calls)
		}
	})
}
