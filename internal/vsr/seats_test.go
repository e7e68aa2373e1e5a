package vsr

import "testing"

// C's answers are being lost, and C is about to count as silent, when a poll from its predecessor arrives.
func TestOneLatePollDoesNotUnseatAVoter(t *testing.T) {
	c := newCluster(t, 3, Membership{Members: FirstSlots(3)}, Tuning{}, false, &printer{slots: 3, names: map[Incarnation]string{}})
	c.step("init", []string{"A"})
	c.step("run", []string{"20ms"})
	c.step("drop", []string{"C>A"})
	c.step("run", []string{"200ms"})
	c.input(c.nodes[0], func(r *Replica) { r.Receive(Sender{Slot: 2, Incarnation: 1}, Poll{Nonce: 1}) })
	c.step("run", []string{"1s"})
	if roster := c.nodes[0].replica.State().Roster; roster.Seated() != FirstSlots(3) {
		t.Errorf("only %v have seats:\n%s", roster.Seated(), c.printer.out.String())
	}
}
