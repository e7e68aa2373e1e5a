package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

func TestAReplicaThatKeepsFallingBehindSendsItsClientsAway(t *testing.T) {
	const ms = time.Millisecond
	stalls := func(length, every time.Duration) func(time.Duration) time.Duration {
		return func(now time.Duration) time.Duration {
			if now%every < length {
				return now % every
			}
			return 0
		}
	}
	steady := func(d time.Duration) func(time.Duration) time.Duration {
		return func(time.Duration) time.Duration { return d }
	}
	for name, test := range map[string]struct {
		behind   func(now time.Duration) time.Duration
		company  int // peers that are as far behind
		hampered bool
	}{
		"steadily late":         {steady(time.Second), 0, true},
		"stalls often":          {stalls(700*ms, 2*time.Second), 0, true},
		"so does its neighbour": {steady(time.Second), 1, true},
		"so do most":            {steady(time.Second), 2, false},
		"a little late":         {steady(100 * ms), 0, false},
		"stalls seldom":         {stalls(700*ms, 20*time.Second), 0, false},
	} {
		r := &Replica{config: Config{Sites: make([]string, 5)}, tuning: vsr.Tuning{}.WithDefaults(), now: time.Minute}
		r.state.Voter, r.state.InTouch = true, true
		r.env, r.logger = clockOnly{}, slog.New(slog.DiscardHandler)
		run := func(span time.Duration, behind func(time.Duration) time.Duration) (changes int) {
			for range span / (100 * ms) {
				was := r.hampered()
				r.now += 100 * ms
				r.executor.stored.Applied.Index = vsr.Index((r.now - behind(r.now)) / ms)
				for slot := 1; slot < 5; slot++ {
					m := Beacon{Role: status.Follower, Eligible: true, Reach: unreachable, Applied: vsr.Index(r.now / ms)}
					if slot <= test.company {
						m.Applied = r.applied()
					}
					r.onBeacon(vsr.Slot(slot), m, true)
				}
				if r.reviewLag(); r.hampered() != was {
					changes++
				}
			}
			return changes
		}
		if run(5*time.Second, test.behind); r.hampered() != test.hampered || run(time.Minute, test.behind) > 0 {
			t.Errorf("%s: hampered is not %v throughout", name, test.hampered)
		}
		if run(21*time.Second, steady(0)); r.hampered() {
			t.Errorf("%s: it is still hampered when it has long kept up", name)
		}
	}
}

type clockOnly struct{ Env }

func (clockOnly) Wall() time.Time { return time.Time{} }
