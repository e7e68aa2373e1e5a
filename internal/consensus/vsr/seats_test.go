package vsr

import (
	"strings"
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

// Each of these delays C's campaign beyond the time after which A vacates a silent seat.
func TestAVoterThatIsSlowToCampaignKeepsItsSeatBehindACutLink(t *testing.T) {
	for name, delay := range map[string]func(*Replica){
		"a timeout that jitter has raised, on a slow replica": func(r *Replica) {
			r.takeHints(Hints{ElectionTimeout: 3 * r.tuning.Election, Reluctant: true})
		},
		"the backoff after failed elections": func(r *Replica) {
			r.election.attempts = 6
			r.beginAttempt()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, Membership{Members: FirstSlots(3)}, Tuning{Vacate: 2 * time.Second}, false, &printer{slots: 3, names: map[Incarnation]string{}})
			c.step("init", []string{"A"})
			c.step("run", []string{"200ms"})
			c.step("drop", []string{"C>A"})
			c.step("drop", []string{"A>C"})
			c.input(c.nodes[2], delay)
			c.step("run", []string{"5s"})
			if roster := c.nodes[0].replica.State().Roster; roster.Seated() != FirstSlots(3) {
				t.Errorf("only %v have seats", roster.Seated())
			}
		})
	}
}

// C stays in touch by keepalives, which do not tell it that its answers are being lost.
func TestAVoterThatHearsOnlyKeepalivesKeepsItsSeat(t *testing.T) {
	c := newCluster(t, 3, Membership{Members: FirstSlots(3)}, Tuning{Vacate: 2 * time.Second}, false, &printer{slots: 3, names: map[Incarnation]string{}})
	c.step("init", []string{"A"})
	c.step("run", []string{"200ms"})
	c.step("drop", []string{"C>A"})
	c.step("drop", []string{"A>C", "Prepare"})
	c.step("run", []string{"5s"})
	if roster := c.nodes[0].replica.State().Roster; roster.Seated() != FirstSlots(3) || !c.nodes[2].replica.inTouch() {
		t.Errorf("%v have seats, and C is in touch: %t", roster.Seated(), c.nodes[2].replica.inTouch())
	}
}

// One process dies. The other replica's clock then all but stops, while the dead one's successor polls it once a heartbeat.
func TestASlowClockDoesNotTakeADeadProcessForATwin(t *testing.T) {
	for name, slots := range map[string]struct{ dead, witness Slot }{"a follower's clock": {0, 1}, "the primary's clock": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, Membership{Members: FirstSlots(3)}, Tuning{}, false, &printer{slots: 3, names: map[Incarnation]string{}})
			c.step("init", []string{"A"})
			c.step("run", []string{"200ms"})
			c.start(c.nodes[slots.dead])
			witness, successor := c.nodes[slots.witness].replica, c.nodes[slots.dead].replica
			tuning := successor.tuning
			for passed := time.Duration(0); passed < 2*tuning.Taken; passed += tuning.Heartbeat {
				witness.SetTime(c.now+passed/50, 0, 0)
				successor.SetTime(c.now+passed, 0, 0)
				successor.SetWitnessedTime(c.now + passed)
				successor.Tick(Hints{})
				deliverOnlyTo(witness, successor)
				deliverOnlyTo(successor, witness)
				if err := successor.Err(); err != nil {
					t.Fatalf("after %v: %v", passed, err)
				}
			}
		})
	}
}

// deliverOnlyTo drains a replica, and drops whatever it sends to any but one recipient.
func deliverOnlyTo(recipient, sender *Replica) {
	sends, _ := sender.Drain()
	for _, send := range sends {
		if send.To == recipient.slot {
			recipient.Receive(send.From, send.Message)
		}
	}
}

// C has restarted with its history, and is catching up. Its predecessor had begun blank.
func TestALatePollOfADeadProcessSwapsInNoStandby(t *testing.T) {
	founding := Membership{Members: FirstSlots(3), Standbys: SetOf(3)}
	c := newCluster(t, 4, founding, Tuning{}, false, &printer{slots: 4, names: map[Incarnation]string{}})
	c.play("init A", "run 200ms", "not-ready C", "restart C", "run 1s")
	c.input(c.nodes[0], func(r *Replica) { r.Receive(Sender{Slot: 2, Incarnation: 1}, Poll{Nonce: 1, Blank: true}) })
	c.play("run 1s")
	if members := c.nodes[0].replica.Membership().Members; members != founding.Members {
		t.Errorf("the members are %v", members)
	}
}

// The call's entry awaits B, which is catching up. C's answers are being lost.
func TestLatePollsOfADeadProcessEndNoRollCall(t *testing.T) {
	c := newCluster(t, 3, Membership{Members: FirstSlots(3)}, Tuning{}, false, &printer{slots: 3, names: map[Incarnation]string{}})
	c.play("init A", "run 200ms", "not-ready B", "drop C>A Progress", "drop C>A PrepareOK", "drop C>A KeepaliveOK", "restart A B C", "run 2s")
	caller := c.nodes[0].replica
	office := caller.lead
	if office == nil || caller.log.opening() == nil {
		t.Fatal("A awaits no opening entry")
	}
	for range 2 {
		c.input(c.nodes[0], func(r *Replica) { r.Receive(Sender{Slot: 2, Incarnation: 1}, Poll{Nonce: 1}) })
		c.play("run 300ms")
	}
	if caller.lead != office {
		t.Errorf("A has resigned, because %s", caller.resigned)
	}
}

// play runs some steps of a trace.
func (c *cluster) play(lines ...string) {
	for _, line := range lines {
		fields := strings.Fields(line)
		c.step(fields[0], fields[1:])
		c.settle()
	}
}
