package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestNoLateWriteFailsBesideAPrimaryThatRunsOnlyForMoments(t *testing.T) {
	t.Parallel()
	requireNoLateFailureBesideStutter(t, 20*time.Millisecond, 402*time.Millisecond, 500*time.Millisecond)
}

// These pauses are too short for the loop to count as crawling.
func TestNoLateWriteFailsBesideAPrimaryWithManyShorterPauses(t *testing.T) {
	knownbug.Open(t, "stall-stuttering-primary-is-replaced-late")
	t.Parallel()
	requireNoLateFailureBesideStutter(t, 30*time.Millisecond, 380*time.Millisecond, 390*time.Millisecond)
}

// The jitter makes the election timeout longer than the pauses, so only the progress monitor can replace the primary.
// Whether it does in time may be a matter of chance, so the fault begins at several moments.
func requireNoLateFailureBesideStutter(t *testing.T, jitter time.Duration, pauses ...time.Duration) {
	t.Helper()
	const ms = time.Millisecond
	for _, paused := range pauses {
		for _, running := range []time.Duration{20 * ms, 40 * ms} {
			for after := time.Duration(0); after < 98*ms; after += 14 * ms {
				t.Run(fmt.Sprintf("paused %v, running %v, after %v", paused, running, after), func(t *testing.T) {
					t.Parallel()
					c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
					c.net.jitter = jitter
					c.offer(20, 2*time.Second+after)
					primary := c.primary()
					c.stutter(primary, paused, running)
					c.writeBeside(primary, failoverLimit)
					if g := c.writeBeside(primary, 3*time.Second); g.lost() > 0 {
						t.Errorf("%+v", g)
					}
				})
			}
		}
	}
}

// stutter pauses a process and lets it run, by turns and for ever.
func (w *world) stutter(p *process, paused, running time.Duration) {
	resume := p.pause()
	w.after(paused, func() {
		resume()
		w.after(running, func() { w.stutter(p, paused, running) })
	})
}

// writeBeside sends 40 writes a second through the replicas other than a faulty one. It counts the outcomes
// of those writes alone, and takes one that is unanswered at the end and past its deadline as late.
func (c *overloadCluster) writeBeside(faulty *process, span time.Duration) (g goodput) {
	const step = 2 * time.Millisecond
	var calls []timedCall
	for i := range span / step {
		if i%10 == 0 {
			if p := pick(c.rand, c.machines...).process; p != faulty {
				calls = append(calls, timedCall{c.write(p, c.next()), c.now, 1})
			}
		}
		c.runFor(step)
		calls = slices.DeleteFunc(calls, func(call timedCall) bool { return g.count(call, c.now-call.sent) })
	}
	for _, call := range calls {
		if c.now-call.sent > callDeadline {
			g.late++
		}
	}
	return g
}
