package sim

import (
	"slices"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// option returns the value of a word such as "standbys=2", or fallback if there is no such word.
func option(words []string, key, fallback string) string {
	for _, word := range words {
		if value, ok := strings.CutPrefix(word, key+"="); ok {
			return value
		}
	}
	return fallback
}

// applyMembershipOptions applies a script's options that concern standbys.
func (s *script) applyMembershipOptions(p *plan, words []string) {
	p.addMachines(s.number(option(words, "standbys", "0")), s.number(option(words, "late", "0")))
	copy(p.replica.Sites, strings.Split(option(words, "sites", ""), ","))
	if slices.Contains(words, "impatient") {
		p.replica.Protocol.Vacate = 5 * election
	}
}

// withinBudget reports whether the promises allow a slot to forget. Only members count.
func (s *script) withinBudget(slot vsr.Slot) bool {
	members := s.members()
	return !members.has(slot) || s.forgetfulAmong(members&^only(slot)).size() < members.size()/2
}

// change runs the command of that name.
func (s *script) change(p *process, words []string) {
	set := func(key string) vsr.SlotSet {
		if list := option(words, key, ""); list != "" {
			return vsr.SlotSet(s.slots(list))
		}
		return 0
	}
	c := vsr.Change{
		Epoch: s.oracle.committed.Roster.Epoch, Remove: set("remove"), Promote: set("promote"), Demote: set("demote"),
		AllowSiteMajority: slices.Contains(words, "any-site"), AllowUnvouched: slices.Contains(words, "unvouched"),
		Add: set("add"), AllowOldDisks: slices.Contains(words, "old-disks"),
	}
	if epoch := option(words, "epoch", ""); epoch != "" {
		c.Epoch = uint64(s.number(epoch))
	}
	ended, async := false, slices.Contains(words, "async")
	s.requestChange(p, c, func(err error) {
		ended = true
		if err != nil && !async {
			reason, _, _ := strings.Cut(err.Error(), ":")
			s.note("change at %v: %s", p, reason)
		}
	})
	if side := option(words, "isolating", ""); side != "" {
		s.isolateAtChange(p, s.slots(side))
	}
	s.runUntil(livenessTimeout, func() bool { return ended || async })
}

// isolateAtChange partitions the cluster after a request. The heartbeat that the request has caused is still answered,
// but the change's entry does not cross.
func (s *script) isolateAtChange(primary *process, side slotSet) {
	before := s.probes["membership changes"]
	far := side
	if side&only(primary.slot) != 0 {
		far = s.everyone() &^ side
	}
	s.quietly(func() { s.cut(only(primary.slot), far) })
	if !s.runUntil(livenessTimeout, func() bool { return s.probes["membership changes"] > before }) {
		s.t.Fatal("the change was never appended")
	}
	s.quietly(func() { s.isolate(side) })
}
