package vsr

import (
	"testing"
	"time"
)

// C's answers are being lost when messages from a dead predecessor of C arrive.
func TestLateMessagesOfADeadProcessDoNotUnseatAVoter(t *testing.T) {
	poll := func(View) Message { return Poll{Nonce: 1} }
	progress := func(view View) Message { return Progress{View: view, Sent: time.Nanosecond, Pulling: true} }
	for name, late := range map[string]struct {
		message func(View) Message
		after   []string // the time before each arrival
	}{
		"one poll before the voter is silent": {poll, []string{"200ms"}},
		"one poll while the voter is silent":  {poll, []string{"500ms"}},
		"repeated polls":                      {poll, []string{"200ms", "50ms", "50ms", "50ms"}},
		"an answer to an old heartbeat":       {progress, []string{"500ms"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, Membership{Members: FirstSlots(3)}, Tuning{}, false, &printer{slots: 3, names: map[Incarnation]string{}})
			c.step("init", []string{"A"})
			c.step("run", []string{"200ms"})
			c.step("drop", []string{"C>A"})
			for _, wait := range late.after {
				c.step("run", []string{wait})
				c.input(c.nodes[0], func(r *Replica) { r.Receive(Sender{Slot: 2, Incarnation: 1}, late.message(r.hardState.View)) })
			}
			c.step("run", []string{"1s"})
			if roster := c.nodes[0].replica.State().Roster; roster.Seated() != FirstSlots(3) {
				t.Errorf("only %v have seats:\n%s", roster.Seated(), c.printer.out.String())
			}
		})
	}
}
