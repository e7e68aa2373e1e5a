package vsr

import "testing"

// Slot 3 is in the cluster file and runs, but has not been added. It answers polls, and is sent no roll call.
func TestResumeDoesNotAwaitAMachineOutsideTheCluster(t *testing.T) {
	c := newCluster(t, 3, Membership{Members: FirstSlots(3)}, Tuning{}, false, &printer{slots: 4, names: map[Incarnation]string{}})
	c.step("init", []string{"A"})
	c.step("run", []string{"20ms"})
	c.nodes = append(c.nodes, &node{slot: 3})
	c.start(c.nodes[3])
	c.step("crash", []string{"C"})
	c.step("restart", []string{"A", "B"})
	caller := c.nodes[0]
	caller.replica.SetContacts(FirstSlots(4), Sites{})
	c.step("run", []string{"1s"})

	plan, err := caller.replica.Resume(SetOf(2), "")
	if err != nil || len(plan.Answers) != 2 {
		t.Errorf("the plan is %+v (%v), want one with the two members", plan, err)
	}
	c.input(caller, func(r *Replica) { _, err = r.Resume(SetOf(2), plan.Token) })
	c.step("run", []string{"1s"})
	if err != nil || !caller.replica.Accepting() {
		t.Errorf("the cluster has not resumed (%v):\n%s", err, c.printer.out.String())
	}
}
