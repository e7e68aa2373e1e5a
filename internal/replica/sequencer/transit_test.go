package sequencer

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
)

func TestABatchWhoseSinceFlipsInTheQueueIsNotProposed(t *testing.T) {
	host, limits := &idleHost{}, flow.Tuning{}.WithDefaults()
	s := Sequencer{host: host, config: Config{Limits: limits, Release: statemachine.ThisRelease()}, window: flow.NewWindow(limits, 0), credit: new(flow.Credit)}
	s.queue = []forwardedBatch{{Forward: gateway.Forward{Kind: vsr.KindOperations, Count: 1, TimeLeft: time.Hour, Since: 4}}}
	s.queue[0].SealAfters()
	s.queue[0].Since ^= 4
	defer func() {
		if got := recover(); got != corruptBatch {
			t.Errorf("the primary ended with %v", got)
		}
	}()
	s.proposeEntry()
}

type idleHost struct{ executedHost }

func (*idleHost) Now() time.Duration { return 0 }
