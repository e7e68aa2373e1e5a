package sim

import (
	"slices"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// applyColdStartOptions applies a script's options that concern the cold start.
func (p *plan) applyColdStartOptions(words []string) {
	p.replica.Protocol.BareQuorum = slices.Contains(words, "short-wait")
	if p.bareQuorum() || slices.Contains(words, "default-wait") {
		p.replica.Protocol.ColdStart = 15 * election
	}
	if slices.Contains(words, "version-7") {
		p.upgradeTo = vsr.Version8
	}
	p.watermarks = p.shortWait() || slices.Contains(words, "watermarks")
	p.replica.Protocol.Watermark = election
}

// coldStartCommand runs a command that concerns watermarks or `resume`, and reports whether the
// verb was one of those.
func (s *script) coldStartCommand(verb string, words []string) bool {
	each := func(do func(*machine)) {
		for slot := range s.slots(words[0]).each {
			s.quietly(func() { do(s.machines[slot]) })
		}
	}
	switch verb {
	case "restore-machine":
		each(func(m *machine) {
			if !s.withinBudget(m.slot) && !slices.Contains(words, "over-budget") {
				s.failScript("more disks would have forgotten than the promises allow")
			}
			s.restoreMachine(m, m.images[0])
		})
	case "as-copy":
		each(func(m *machine) { m.disk = m.disk.fileCopy() })
	case "replace-machine":
		each(func(m *machine) { s.replaceMachine(m, slices.Contains(words, "copy")) })
	case "switch-machine":
		each(s.switchMachine)
	case "update-files":
		s.plan.replica.Unlisted = 0
	case "notice":
		s.note("replica %s says: %s", words[0], s.process(words[0]).replica.Status().Notice)
	case "lose-watermark":
		each(func(m *machine) { m.watermark = nil })
	case "hang-watermark":
		each(func(m *machine) { m.process.hang(work.Watermark) })
	case "plan-resume": // SLOT without SET
		plan, err := s.resume(s.process(words[0]), s.slots(words[2]), "")
		if err != nil {
			s.note("plan at replica %s: %v", words[0], err)
			break
		}
		s.token = plan.Token
		s.note("plan at replica %s: %d replicas take part", words[0], len(plan.Answers))
	case "confirm-resume": // SLOT without SET
		if _, err := s.resume(s.process(words[0]), s.slots(words[2]), s.token); err != nil {
			s.note("confirmation at replica %s: %v", words[0], err)
		}
	case "wait-left":
		if left := s.process(words[0]).replica.Status().ColdStart.WaitLeft; left != nil {
			s.note("replica %s will wait %d more election timeouts", words[0], left.Round(election)/election)
		} else {
			s.note("replica %s is not counting down", words[0])
		}
	case "disks":
		var states []string
		for _, m := range s.machines {
			state := "down"
			if m.process != nil {
				state = m.process.replica.Protocol().DiskState().String()
			}
			states = append(states, state)
		}
		s.note("disks: %s", strings.Join(states, ", "))
	default:
		return false
	}
	return true
}

// allVouched reports whether some replicas are all running, on disks that are vouched for.
func (s *script) allVouched(set slotSet) bool {
	for slot := range set.each {
		if p := s.machines[slot].process; p == nil || p.replica.Protocol().DiskState() != vsr.Vouched {
			return false
		}
	}
	return true
}
