package health

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// Replica 0 hears only replica 1, which also hears replica 2.
func TestAHandoverCountsOnAnUnheardMemberOnlyIfItVotes(t *testing.T) {
	const now = time.Minute
	for role, want := range map[status.Role]vsr.SlotSet{status.Follower: vsr.SetOf(2), status.Recovering: 0} {
		primary := NewMonitor(Config{Slot: 0, Sites: make([]string, 3), Election: time.Second})
		witness := NewMonitor(Config{Slot: 1, Sites: make([]string, 3), Election: time.Second})
		witness.Receive(now, 2, Beacon{Role: role})
		primary.Receive(now, 1, Beacon{Role: status.Follower, Voteless: witness.Voteless(now)})
		if got := primary.ReachedByOthers(now); got != want {
			t.Errorf("if replica 2 is %v, the handover counts on %v", role, got)
		}
	}
}
