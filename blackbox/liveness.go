package main

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file has the checks of what the cluster does when, and of what it tells its operators.

const never = time.Duration(math.MaxInt64)

func (k *checker) answersAfter(at time.Duration) []*Call {
	return k.answers[sort.Search(len(k.answers), func(i int) bool { return k.answers[i].End > at }):]
}

// isNew reports whether a call is a write that was first sent after a time.
func (k *checker) isNew(c *Call, since time.Duration) bool {
	return c.Kind == write && k.writes[c.Op.ID].sent > since
}

// next returns the time of the first note of a kind, from the given note on.
func (k *checker) next(from int, kind string) time.Duration {
	if i := slices.IndexFunc(k.Notes[from:], func(n Note) bool { return n.Kind == kind }); i >= 0 {
		return k.Notes[from+i].At
	}
	return never
}

func (k *checker) checkNotes() {
	for i, note := range k.Notes {
		end := k.next(i, light)
		verb, _, _ := strings.Cut(note.Text, " ")
		switch note.Kind {
		case episode:
			k.tested["episodes"]++
			k.tested["unseated"]++
			k.tested["episode "+verb]++
		case fault:
			if verb != "member" {
				k.tested["faults"]++
				k.tested["fault "+verb]++
			} else if _, code, ended := strings.Cut(note.Text, " exits with "); ended {
				k.tested["member commands in churn that exited with "+code]++
			}
		case unseated:
			k.failAt(note.At, "unseated", "not every replica had its seat in time; see `liveness`")
		case broken:
			k.failAt(note.At, "liveness", "%s", note.Text)
		case able:
			k.checkResumption(note.At, "liveness", resumeLimit, k.next(i, awaited))
		case awaited:
			k.failAt(note.At, "replaced-awaited", "a cold start needed an operator: %s", note.Text)
		case unhalted:
			k.checkResumption(note.At, "copy-halts", promptLimit, never)
		case unaided:
			k.checkResumption(note.At, "standby-awaited", resumeLimit, k.next(i, awaited))
		case prompt:
			k.checkResumption(note.At, "progress", promptLimit, never)
		case spared:
			k.checkResumption(note.At, "spares", promptLimit, never)
		case dark:
			k.checkSilence(note.At, "no-quorum", end)
		case blind:
			k.checkSilence(note.At, "forgetful-quorum", end)
		case steady:
			k.checkSteady(note.At, k.next(i, unsteady))
		case cramped:
			k.checkCramped(note.At, end)
		case calm:
			k.checkCalm(note.At, end, strings.Fields(strings.Trim(note.Text, "[]")))
		}
	}
}

// checkResumption checks that a new write is taken in time. A wait that the operator had to end is a violation
// of its own, so the time then counts from the operator's step.
func (k *checker) checkResumption(at time.Duration, check string, limit, operatorActs time.Duration) {
	k.tested[check]++
	later, took := k.answersAfter(at), never
	if j := slices.IndexFunc(later, func(c *Call) bool { return k.isNew(c, at) }); j >= 0 {
		took = later[j].End - at
		k.slowestResume = max(k.slowestResume, took)
	}
	if operatorActs-at < min(took, limit) && took != never {
		took -= operatorActs - at
	}
	if took > limit {
		k.failAt(at, check, "no new write was taken for %v, and the limit is %v", took.Round(time.Millisecond), limit)
	}
}

// checkSteady checks that new writes never stop for long in a spell. A spell that never ended is that of a run that got stuck.
func (k *checker) checkSteady(begin, end time.Duration) {
	if end == never {
		return
	}
	k.tested["steady"]++
	var commits []time.Duration
	for _, c := range k.answersAfter(begin) {
		if c.Kind == write && !c.Duplicate && c.End < end {
			commits = append(commits, c.End)
		}
	}
	for _, at := range append(commits, end) {
		if at-begin > resumeLimit {
			k.failAt(begin, "steady", "no new write was taken for %v, although a quorum was healthy", at-begin)
		}
		begin = at
	}
}

// checkSilence checks that without a quorum no read is answered, and no new write is answered or seen in the log.
func (k *checker) checkSilence(begin time.Duration, rule string, end time.Duration) {
	k.tested[rule]++
	for _, c := range k.answersAfter(begin) {
		if c.End < end && (k.isNew(c, begin) || c.readsState() && c.Start > begin) {
			k.failAt(c.End, rule, "%+v was answered in the dark from %v to %v", *c, begin, end)
		}
	}
	seen := k.known(end)
	for _, e := range k.log {
		if w := k.writes[e.Op.ID]; e.Position <= seen && w != nil && w.sent > begin {
			k.failAt(w.sent, rule, "%+v was sent and committed in the dark from %v to %v", e, begin, end)
		}
	}
}

// within returns the calls that began in a spell.
func (k *checker) within(begin, end time.Duration) (calls []*Call) {
	for i := range k.Calls {
		if c := &k.Calls[i]; c.Start > begin && c.Start < end {
			calls = append(calls, c)
		}
	}
	return calls
}

// checkCramped checks that nearly full disks refuse new writes, that reads and retries go on, and that status says so.
func (k *checker) checkCramped(begin, end time.Duration) {
	k.tested["space"]++
	var refusals, reads, retries int
	for _, c := range k.within(begin, end) {
		switch {
		case c.Error == pb.Reason_REASON_NO_SPACE.String():
			refusals++
		case c.Answer == answered && c.Kind == balance:
			reads++
		case c.Answer == answered && c.Duplicate:
			retries++
		}
	}
	said := slices.ContainsFunc(k.Statuses, func(s Status) bool { return s.NoSpace && s.End > begin && s.Start < end })
	if refusals == 0 || reads == 0 || retries == 0 || !said {
		k.failAt(begin, "space", "there were %d refusals for lack of space, %d reads and %d retries; status said so: %v", refusals, reads, retries, said)
	}
}

// ampleDeadline is the shortest deadline that is promised to suffice.
const ampleDeadline = time.Second

// checkCalm checks that every write and read of a balance is served, unless its deadline is too short. The excused
// replicas may send their clients to the others, if some replica serves throughout the spell.
func (k *checker) checkCalm(begin, end time.Duration, excused []string) {
	k.tested["served"]++
	failures, serves, redirects := map[string]int{}, map[string]bool{}, map[string]bool{}
	var offered int
	for _, c := range k.within(begin, end) {
		hurried := c.Deadline != 0 && c.Deadline < ampleDeadline
		if c.Kind != write && c.Kind != balance || hurried || c.expired() {
			continue
		}
		offered++
		switch replica := strings.TrimLeftFunc(c.Via, func(r rune) bool { return !unicode.IsDigit(r) }); {
		case replica == strconv.Itoa(harmedFront) && k.frontMayFail(c):
		case c.Error == pb.Reason_REASON_NOT_READY.String() && slices.Contains(excused, replica):
			redirects[replica] = true
		case c.Answer != answered:
			failures[c.Via+": "+cmp.Or(c.Error, c.Answer)]++
		case c.Kind == write && c.Via != viaCommands && frontOf(c.Via) == "": // those choose their own replicas
			serves[replica] = true
		}
	}
	k.tested["calls that had to be served"] += offered
	if len(failures) > 0 {
		k.failAt(begin, "served", "of %d calls, these failed: %v", offered, failures)
	}
	maps.DeleteFunc(serves, func(replica string, _ bool) bool { return redirects[replica] })
	if len(serves) == 0 {
		k.failAt(begin, "served", "%d calls were offered, and no replica served throughout", offered)
	}
}

// checkStatuses compares each status with the receipts around it. Status may take two seconds to notice a stall, and gets three.
func (k *checker) checkStatuses() {
	var commits []time.Duration
	for _, c := range k.answers {
		if c.Kind == write && !c.Duplicate {
			commits = append(commits, c.End)
		}
	}
	longestGap := func(begin, end time.Duration) (longest time.Duration) {
		i, _ := slices.BinarySearch(commits, begin)
		for ; i < len(commits) && commits[i] < end; i++ {
			longest, begin = max(longest, commits[i]-begin), commits[i]
		}
		return max(longest, end-begin)
	}
	for i, s := range k.Statuses {
		k.tested["status"]++
		begin, end := s.Start-3*time.Second, s.End+1500*time.Millisecond
		before := k.Statuses[max(i-1, 0)]
		twice := before.Available == s.Available && s.Start > before.End // once may be a moment in an election
		switch gap := longestGap(begin, end); {
		case s.Available != (s.Exit == 0):
			k.failAt(s.End, "status", "it exited with %d, and said that available is %v", s.Exit, s.Available)
		case twice && s.Available && gap == end-begin:
			k.failAt(s.End, "status", "it said twice that the cluster is available and %d more may fail, but nothing committed from %v to %v", s.Spare, begin, end)
		case twice && !s.Available && k.inTwoElections(before, s):
			k.tested["statuses in two elections"]++
		case twice && !s.Available && !s.NoSpace && s.Start > before.End+300*time.Millisecond && gap < 250*time.Millisecond:
			k.failAt(s.End, "status", "it said twice that the cluster takes no writes, but they committed steadily from %v to %v", begin, end)
		}
	}
}

// inTwoElections reports whether two statuses each fell in an election of its own. Each must show members that are electing.
// And the replicas themselves must have named one new primary between the two statuses, and another just after the second.
func (k *checker) inTwoElections(first, second Status) bool {
	const noticed = 500 * time.Millisecond // for an election to end, and for the next poll of the roles
	var between, after string
	for _, n := range k.Notes {
		switch {
		case n.Kind != role || !strings.HasSuffix(n.Text, " is primary") || n.At < first.Start:
		case n.At < second.Start:
			between = n.Text
		case n.At < second.End+noticed:
			after = n.Text
		}
	}
	return first.electing() && second.electing() && between != "" && after != "" && between != after
}

func (s Status) electing() bool {
	return slices.ContainsFunc(s.Members, func(m Member) bool { return m.Role == "electing" })
}

// madeIn reports whether a membership shows a change. A swap by the primary can't alter that, except for a swap.
func (c Change) madeIn(m Membership) bool {
	l, present := m.find(c.Slots[0])
	switch c.Verb {
	case "add":
		return present
	case "remove":
		return !present
	case "promote":
		return len(m.Members) == len(c.Before.Members)+2
	case "demote":
		return len(m.Members) == len(c.Before.Members)-2
	case "set":
		return l.Site == c.Site && l.Peer == c.Peer
	}
	return slices.Contains(slotsOf(m.Standbys), c.Slots[0]) && slices.Contains(slotsOf(m.Members), c.Slots[1])
}

// checkChanges checks that `ledgerlog member` tells the truth, and that the membership moves only forward, and keeps its sites spread.
func (k *checker) checkChanges() {
	for _, c := range k.Changes {
		possible := false // some attempt may have made the change
		for _, a := range c.Attempts {
			k.tested["member "+c.Verb]++
			possible = possible || a.Exit != 1 && !a.DryRun
			made, steps, unsure := c.madeIn(a.After), a.After.Epoch-c.Before.Epoch, c.Swappable && c.Verb == "swap"
			switch {
			case a.Exit == 0 && !a.DryRun && !made && (!unsure || steps < 2):
				k.failAt(a.At, "member", "%s %v succeeded, but then the membership was %+v", c.Verb, c.Slots, a.After)
			case !possible && made && !unsure:
				k.failAt(a.At, "member", "%s %v was made, though every attempt failed or was a dry run: %s", c.Verb, c.Slots, a.Output)
			case !c.Swappable && (steps > 1 || steps == 1 && !made):
				k.failAt(a.At, "member", "%s %v led from %+v to %+v", c.Verb, c.Slots, c.Before, a.After)
			}
		}
	}
	for i, m := range k.Memberships {
		var sites []string
		for _, l := range m.Members {
			sites = append(sites, l.Site)
		}
		if hasMajority(sites) {
			k.failAt(m.At, "site-majority", "the members are %+v", m.Members)
		}
		before := k.Memberships[max(i-1, 0)]
		if before.At < k.Restored && k.Restored < m.At {
			before.Epoch = 0 // a new log counts from its founding
		}
		if m.Epoch < before.Epoch || m.Epoch == before.Epoch && !slices.Equal(slotsOf(m.Members), slotsOf(before.Members)) {
			k.failAt(m.At, "member", "the membership went from %+v to %+v", before, m)
		}
	}
}

func (k *checker) checkObservations() {
	for _, o := range k.Observations {
		k.tested[o.Rule]++
		if o.Got != o.Want {
			k.failAt(o.At, o.Rule, "%s: want %q, got %q", o.What, o.Want, o.Got)
		}
	}
	allowed := map[string]int{damagedDisk: 1, twinned: 1, removed: 4, terminated: 0, hindered: 1}
	for _, e := range k.Exits {
		if i := slices.IndexFunc(e.Excuses, func(why string) bool { return allowed[why] == e.Code }); i >= 0 {
			k.tested["exits because "+e.Excuses[i]]++
		} else {
			k.failAt(e.At, "crash", "process %d exited with %d: %s", e.Process, e.Code, e.LastWords)
		}
	}
}
