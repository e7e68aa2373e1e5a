package clock

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// The primary is slot 0 and the gateway slot 1, so a witness's reading completes the quorum.
func TestAMarkAnswersOnlyForBatchesThatItsProcessHadSent(t *testing.T) {
	batch := Mark{Gateway: 1, Process: 7, Serial: 5}
	for repeated, answers := range map[Mark]bool{
		batch:                               true,
		{Gateway: 1, Process: 7, Serial: 6}: true,
		{Gateway: 1, Process: 7, Serial: 4}: false,
		{Gateway: 1, Process: 8, Serial: 6}: false,
		{Gateway: 3, Process: 7, Serial: 6}: false,
	} {
		c := New(0, vsr.Membership{Members: vsr.FirstSlots(5)}, time.Second)
		c.Advance(time.Second, 1e18)
		for slot, mark := range map[int]Mark{1: batch, 2: repeated} {
			c.Observe(slot, 99, Reading{Monotonic: time.Second, Wall: 1e18})
			c.ObserveMark(slot, 99, mark)
		}
		if got := c.Latest(Question{Ticket: 1, At: time.Second, Mark: batch}) != Unbounded; got != answers {
			t.Errorf("with the witness's mark %+v, the time is bounded: %v", repeated, got)
		}
	}
}
