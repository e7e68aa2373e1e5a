package status

import (
	"fmt"
	"slices"
	"strings"
)

// Unproven lists what a replica has no recent evidence for. [Overview.Spare] relies on none of it.
type Unproven struct {
	// Links are the members to which it has not lately sent full packets at 1.3 Mbit/s.
	Links []int `json:"links,omitempty"`
	// Backlogs are the followers that it has not shown it could bring up to date in time, if the primary failed.
	Backlogs []int `json:"backlogs,omitempty"`
	// Execution says that it has executed none of its latest entries at 1.3 Mbit/s.
	Execution bool `json:"execution,omitempty"`
}

// markUnproven takes in what one member says that it has not proven.
func (o *Overview) markUnproven(p Peer) {
	for _, other := range slices.Concat(p.Unproven.Links, p.Unproven.Backlogs) {
		if other >= 0 && other < len(o.Members) {
			o.Members[p.Slot].unprovenLinks |= only(other)
			o.Members[other].unprovenLinks |= only(p.Slot)
		}
	}
	m := &o.Members[p.Slot]
	m.unprovenRate |= setOf(p.Unproven.Links)
	m.unprovenBacklogs |= setOf(p.Unproven.Backlogs)
	m.unprovenExecution = m.unprovenExecution || p.Unproven.Execution
}

// explainUnproven gives the reasons for the evidence that the dependable voters lack.
func (o *Overview) explainUnproven() {
	dependable := o.dependable()
	for _, slot := range dependable.slots() {
		m := &o.Members[slot]
		var reasons []string
		if m.unprovenExecution {
			reasons = append(reasons, "that it executes fast enough")
		}
		working := dependable &^ m.badLinks // a link that is down has advice of its own
		if others := m.unprovenRate & working; others != 0 {
			reasons = append(reasons, fmt.Sprintf("that its link to %s carries full packets at 1.3 Mbit/s", Name(others.slots())))
		}
		if others := m.unprovenBacklogs & working &^ m.unprovenRate; others != 0 {
			reasons = append(reasons, fmt.Sprintf("that its link to %s would carry the backlog there in time", Name(others.slots())))
		}
		if len(reasons) == 0 {
			continue
		}
		m.Unproven = "has not lately shown " + strings.Join(reasons, ", nor ")
		if m.Remark == "" && o.UnprovenSpare > 0 {
			m.Remark = "unproven: it " + m.Unproven
		}
	}
}

// unprovenReasons returns a phrase for each member that lacks evidence, apart from one slot.
func (o *Overview) unprovenReasons(except int) (reasons []string) {
	for _, m := range o.Members {
		if m.Unproven != "" && m.Slot != except {
			reasons = append(reasons, fmt.Sprintf("replica %d %s", m.Slot, m.Unproven))
		}
	}
	return reasons
}

func (o *Overview) adviseOnUnproven() {
	if o.UnprovenSpare > 0 {
		o.advise("Fewer replicas may fail while some are unproven: %s. If that lasts, check those links and machines.", strings.Join(o.unprovenReasons(-1), "; "))
	}
}

// stateAssumptions says where the evidence for the counted spares ends.
func (o *Overview) stateAssumptions() {
	if o.Spare == 0 {
		return
	}
	o.SpareAssumes = []string{"Links are proven only for short bursts: a traffic shaper could still slow them."}
	untested := func(r Report) bool {
		return r.Replica != nil && o.includes(r.Replica) && o.Members[r.Slot].dependable && !r.ExecutionTested
	}
	if slices.ContainsFunc(o.Replicas, untested) {
		o.SpareAssumes = append(o.SpareAssumes, "Execution is assumed to be fast enough: too few writes have lately been timed to prove it.")
	}
}
