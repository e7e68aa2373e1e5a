package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/ledgerlog/ledgerlog/blackbox/books"
	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// The product's own limits on the time until writes resume: after anything, and while a quorum of voters remains.
const (
	resumeLimit = 10 * time.Second
	promptLimit = 5 * time.Second
)

// A sending is all the attempts at one write.
type sending struct {
	op       Op
	sent     time.Duration
	receipt  *Call    // the earliest
	doubtful *Call    // the earliest attempt that was not refused
	callers  []string // of the attempts that were not refused
	fronts   []string // likewise; "" for a replica
	firsts   int      // receipts that were not marked as duplicates
}

// A verdict is what the checks made of a record.
type verdict struct {
	violations map[string][]string // by check

	acknowledged, reads, groups, undecided int
	slowestResume                          time.Duration
	tested                                 map[string]int // how often each thing was done, or put to the test
}

// include adds the verdict on another record.
func (v *verdict) include(other verdict) {
	for rule, texts := range other.violations {
		v.violations[rule] = append(v.violations[rule], texts...)
	}
	for name, count := range other.tested {
		v.tested[name] += count
	}
	v.acknowledged += other.acknowledged
	v.reads += other.reads
	v.groups += other.groups
	v.undecided += other.undecided
	v.slowestResume = max(v.slowestResume, other.slowestResume)
}

type checker struct {
	*Record
	verdict
	answers []*Call  // by their end
	highest []uint64 // for each n, the highest position in the first n answers
	longest Log
	// notBefore has, for each position in the log, a time before which the position cannot have been committed.
	notBefore map[uint64]time.Duration
	writes    map[string]*sending
	log       []Entry
	byID      map[string]Entry
	lines     map[books.ID][]Line   // the whole statement of each account
	newLines  map[books.ID][]uint64 // the positions of those lines that a replica of an earlier build leaves out
}

func check(r *Record) verdict {
	k := checker{Record: r, writes: map[string]*sending{}, byID: map[string]Entry{}, lines: map[books.ID][]Line{}, newLines: map[books.ID][]uint64{}, highest: []uint64{0}}
	k.violations, k.tested = map[string][]string{}, map[string]int{}
	k.tested["steps of the time of day"] = len(r.Steps)
	k.findLongestLog()
	k.collect()
	k.compareLogs()
	k.checkRealTime()
	k.checkEntrances()
	k.checkNotes()
	k.checkStatuses()
	k.checkChanges()
	k.checkObservations()
	// If no reader got the whole log, that has been reported, and every later write would seem lost.
	if slices.ContainsFunc(r.Logs, func(l Log) bool { return l.Oldest == 0 && len(l.Faults) == 0 }) {
		k.checkWrites()
		k.checkConflicts()
		k.checkExpiredIDs()
		k.checkRetries()
		k.checkExpiries()
		k.checkLimits()
		k.checkBatches()
		k.checkTimes()
		k.checkReads()
		k.checkPayments()
		k.checkPast()
		k.linearize()
	}
	return k.verdict
}

func (k *checker) fail(check, format string, args ...any) {
	k.violations[check] = append(k.violations[check], fmt.Sprintf(format, args...))
}

// failAt also names the episode that was being played.
func (k *checker) failAt(at time.Duration, check, format string, args ...any) {
	during := "no episode"
	for _, n := range k.Notes {
		if n.Kind == episode && n.At <= at {
			during = n.Text
		}
	}
	k.fail(check, "at %.2f s, in %s: %s", at.Seconds(), during, fmt.Sprintf(format, args...))
}

// findLongestLog chooses the log with which everything else is compared.
func (k *checker) findLongestLog() {
	for _, log := range k.Logs {
		if log.Oldest == 0 && len(log.Entries) > len(k.longest.Entries) {
			k.longest = log
		}
	}
	k.log = k.longest.Entries
	for _, e := range k.log {
		k.tested["id-twice"]++
		if first, ok := k.byID[e.Op.ID]; ok {
			k.fail("id-twice", "%+v is also at %d", first, e.Position)
		} else {
			k.byID[e.Op.ID] = e
		}
	}
}

// checkRights checks that a caller with no right to write got no receipt, and that its write is not in the log.
func (k *checker) checkRights(c *Call) {
	_, logged := k.byID[c.Op.ID]
	switch c.Kind {
	case intruder:
		k.tested["roles"]++
		if logged || c.Answer == answered {
			k.failAt(c.End, "roles", "a caller without the role has written: %+v", *c)
		}
	case revoked:
		k.tested["revoked"]++
		if logged || c.Answer == answered || c.expired() || c.Oldest != 0 { // only a replica that serves a read says what has expired
			k.failAt(c.End, "revoked", "a revoked certificate has read or written: %+v", *c)
		}
	}
}

func (k *checker) collect() {
	slices.SortStableFunc(k.Calls, func(a, b Call) int { return cmp.Compare(a.End, b.End) })
	slices.SortStableFunc(k.Notes, func(a, b Note) int { return cmp.Compare(a.At, b.At) })
	for i := range k.Calls {
		c := &k.Calls[i]
		if c.Answer == answered {
			k.answers, k.highest = append(k.answers, c), append(k.highest, max(k.highest[len(k.answers)], c.Position))
		}
		if c.Kind == rival {
			c.Kind = write
			if e, ok := k.byID[c.Op.ID]; ok && e.Op != c.Op {
				c.Kind = conflict
			}
		}
		k.checkRights(c)
		if c.Kind == conflict && c.Answer == answered {
			k.fail("id-twice", "a used id with another body got a receipt: %+v", *c)
		}
		if _, logged := k.byID[c.Op.ID]; c.Kind == spoilt && (logged || c.Answer == answered) {
			k.failAt(c.End, "spoilt", "a request that is invalid, or names another log, got a receipt or is in the log: %+v", *c)
		}
		if c.Kind != spoilt && c.Error == pb.Reason_REASON_WRONG_LOG.String() {
			k.failAt(c.End, "gone-back", "the cluster says that it lacks what a client had seen: %+v", *c)
		}
		if c.Error == errMalformed.Error() {
			k.failAt(c.End, "batch", "the response did not have one result for each operation: %+v", *c)
		}
		if c.Answer == answered {
			k.tested["answers by "+strings.TrimRight(c.Via, "0123456789")]++
			if frontOf(c.Via) != "" {
				k.tested["answers through fronts"]++
			}
		}
		if c.Kind == spoilt && c.Answer == refused {
			k.tested["spoilt"]++
		}
		if c.Kind != write {
			continue
		}
		w := cmp.Or(k.writes[c.Op.ID], &sending{op: c.Op, sent: c.Start})
		k.writes[c.Op.ID], w.sent = w, min(w.sent, c.Start)
		if c.Answer != refused && (w.doubtful == nil || c.Start < w.doubtful.Start) {
			w.doubtful = c
		}
		if c.Answer != refused && !slices.Contains(w.callers, c.Caller) {
			w.callers = append(w.callers, c.Caller)
		}
		if front := frontOf(c.Via); c.Answer != refused && !slices.Contains(w.fronts, front) {
			w.fronts = append(w.fronts, front)
		}
		if c.Answer == answered && w.receipt == nil {
			w.receipt = c
			k.acknowledged++
		}
		if c.Answer == answered && !c.Duplicate {
			w.firsts++
			if w.firsts > 1 {
				k.fail("id-twice", "a second receipt is not marked as a duplicate: %+v", *c)
			}
		}
	}
}

// compareLogs checks that the tails and the replicas' final logs are one, but for what has expired, and that nothing expired too soon.
func (k *checker) compareLogs() {
	longest, finals := k.longest, 0
	for _, log := range k.Logs {
		if log.Final {
			finals++
		}
	}
	if finals != k.Replicas {
		k.fail("logs-differ", "there are %d final logs", finals)
	}
	for _, log := range k.Logs {
		for _, fault := range log.Faults {
			k.fail("gap", "%s: %s", log.Name, fault)
		}
		k.tested["gap"] += len(log.Entries)
		k.tested["logs-differ"] += len(log.Entries)
		expired := k.checkExpiry(log.Name, log.Oldest, log.Began)
		if expired+len(log.Entries) != len(k.log) {
			k.fail("logs-differ", "%s has %d entries, and %s has %d", log.Name, expired+len(log.Entries), longest.Name, len(k.log))
		}
		for i, e := range log.Entries {
			if j := expired + i; j >= len(k.log) || e != k.log[j] || i > 0 && log.Digests[i] != longest.Digests[j] {
				k.fail("logs-differ", "%s departs from %s at or before %+v", log.Name, longest.Name, e)
				break
			}
		}
	}
}

// checkExpiry checks a claim that history begins at some position. It returns how many entries that leaves out.
func (k *checker) checkExpiry(who string, oldest uint64, at time.Duration) (expired int) {
	expired = sort.Search(len(k.log), func(i int) bool { return k.log[i].Position >= oldest })
	if expired > 0 {
		k.tested["retention"]++
		if age := at - k.writtenAt(k.log[expired-1]); k.Retention == 0 || age < k.Retention {
			k.fail("retention", "%s lacks %+v, which was %v old", who, k.log[expired-1], age)
		}
	}
	return expired
}

// checkExpiries checks what readers were told of the start of history during the run.
func (k *checker) checkExpiries() {
	for _, c := range k.Calls {
		if c.Kind == page || c.Kind == tailed {
			k.checkExpiry(c.Via, max(c.Oldest, c.Entry.Position), c.End)
		}
	}
}

// writtenAt returns an entry's time on the record's clock. If the time of day was stepped, only the entry's first attempt can tell.
func (k *checker) writtenAt(e Entry) time.Duration {
	if w := k.writes[e.Op.ID]; w != nil && len(k.Steps) > 0 {
		return w.sent
	}
	return time.Unix(0, e.Time).Sub(k.Began)
}

func (k *checker) checkWrites() {
	var latest time.Duration
	k.notBefore = map[uint64]time.Duration{}
	for _, e := range k.log {
		if w := k.writes[e.Op.ID]; w != nil {
			latest = max(latest, w.sent)
		}
		k.notBefore[e.Position] = latest
		if e.Op.byCluster() { // the books judge it
			continue
		}
		k.tested["phantom"]++
		if w := k.writes[e.Op.ID]; w == nil || w.op != e.Op {
			k.fail("phantom", "%+v was never sent in a valid request", e)
		} else if w.doubtful == nil {
			k.failAt(w.sent, "refused", "%+v was always refused", e)
		}
	}
	for i := range k.Calls {
		c := &k.Calls[i]
		if c.Kind != write || k.writes[c.Op.ID].doubtful != nil {
			continue
		}
		k.tested["refused"]++
		if c.Via == viaCommands {
			k.tested["refused for good: exit code 1"]++
		} else {
			k.tested["refused for good: "+strings.TrimPrefix(c.Error, "REASON_")]++
		}
	}
	k.tested["lost-write"] = k.acknowledged
	for _, c := range k.answers {
		if e := k.byID[c.Op.ID]; c.Kind == write && k.receiptFor(c, e) != c.Entry {
			k.failAt(c.End, "lost-write", "%s acknowledged %+v at %v, but the log has %+v", c.Via, c.Entry, c.End, e)
		}
	}
}

// checkConflicts checks that an id which was said to be in use is in the log with another body. In a batch, the answer also says where.
func (k *checker) checkConflicts() {
	for _, c := range k.Calls {
		if c.Error != pb.Reason_REASON_ID_CONFLICT.String() {
			continue
		}
		k.tested["conflict"]++
		e, ok := k.byID[c.Op.ID]
		misplaced := c.Position != 0 && (c.Position != e.Position || c.Entry.Time != e.Time)
		if !ok || e.Op == c.Op || misplaced {
			k.failAt(c.End, "conflict", "%+v was told of a conflict, but the log has %+v", c, e)
		}
	}
}

// checkBatches checks that the new writes of each batch are in the log in the order given.
func (k *checker) checkBatches() {
	places := map[string]*Call{}
	for i := range k.Calls {
		if c := &k.Calls[i]; c.Batch != 0 {
			places[c.Op.ID] = c
		}
	}
	previous := map[uint64]*Call{}
	for _, e := range k.log {
		if c := places[e.Op.ID]; c != nil {
			if before := previous[c.Batch]; before != nil && before.Index > c.Index {
				k.failAt(c.Start, "batch", "%+v is in the log after %+v", *c, *before)
			}
			previous[c.Batch] = c
		}
	}
	k.tested["batch"] = len(previous)
}

// checkTimes checks that the log's time never goes back, and that each write is dated between its first attempt and its receipt.
// A record without a receipt, such as an expiry, is dated before any client knew of its position.
func (k *checker) checkTimes() {
	const tolerance = 100 * time.Millisecond
	for i, e := range k.log {
		if i > 0 && e.Time < k.log[i-1].Time {
			k.fail("time", "%+v is dated before %+v", e, k.log[i-1])
		}
		if known := k.knownSince(e.Position); known != never {
			if lead := time.Unix(0, e.Time).Sub(k.latestTimeOfDay(known)); lead > tolerance {
				k.failAt(known, "time", "%+v is dated %v after a client knew of its position", e, lead)
			}
		}
		if w := k.writes[e.Op.ID]; w != nil && w.doubtful != nil {
			k.tested["time"]++
			if lag := k.earliestTimeOfDay(w.doubtful.Start).Sub(time.Unix(0, e.Time)); lag > tolerance {
				k.failAt(w.doubtful.Start, "time", "%+v is dated %v before it was sent", e, lag)
			}
		}
	}
	for _, c := range k.answers {
		if lead := time.Unix(0, c.Entry.Time).Sub(k.latestTimeOfDay(c.End)); c.Kind == write && lead > tolerance {
			k.failAt(c.End, "time", "%+v is dated %v after it arrived", *c, lead)
		}
	}
}

// checkReads replays the log, and checks each outcome, and each read at the position that it named.
func (k *checker) checkReads() {
	state, log := map[string]group{}, k.log
	replayTo := func(position uint64) {
		for ; len(log) > 0 && log[0].Position <= position; log = log[1:] {
			k.tested["replay"]++
			k.tested[log[0].Outcome.String()]++
			if !log[0].Op.inGroup() {
				continue
			}
			name := groupOf(log[0].Op.account())
			g := state[name]
			if want := g.apply(log[0].Op, log[0].Outcome); want != log[0].Outcome {
				k.fail("replay", "%+v should be %v", log[0], want)
			}
			state[name] = g
		}
	}
	for _, c := range slices.SortedFunc(slices.Values(k.answers), func(a, b *Call) int { return cmp.Compare(a.Position, b.Position) }) {
		replayTo(c.Position)
		switch c.Kind {
		case balance:
			k.reads++
			if g := state[groupOf(c.Op.ID)]; c.Op.inGroup() && !g.shows(c) {
				k.fail("wrong-read", "%+v should show one of %+v", *c, g)
			}
		case lookup:
			k.reads++
			k.checkLookup(c)
		}
	}
	replayTo(math.MaxUint64)
	k.tested["wrong-read"] = k.reads
}

// known returns the highest position that any client had been told of before a time.
func (k *checker) known(t time.Duration) uint64 {
	return k.highest[sort.Search(len(k.answers), func(i int) bool { return k.answers[i].End >= t })]
}

// knownSince returns when a client was first told of a position, or of a later one.
func (k *checker) knownSince(position uint64) time.Duration {
	if n, _ := slices.BinarySearch(k.highest[1:], position); n < len(k.answers) {
		return k.answers[n].End
	}
	return never
}

// checkRealTime checks that nothing falls before a position that any client had been told of when it began.
func (k *checker) checkRealTime() {
	k.tested["real-time"] = len(k.log)
	for _, c := range k.answers {
		if c.readsState() && c.Position < k.known(c.Start) {
			k.failAt(c.Start, "stale-read", "%+v began when position %d was known", *c, k.known(c.Start))
		}
		if c.Kind == page {
			k.checkPage(c, k.known(c.Start))
		}
	}
	for _, e := range k.log {
		if w := k.writes[e.Op.ID]; w != nil && e.Position <= k.known(w.sent) {
			k.failAt(w.sent, "real-time", "%+v was first sent when position %d was known", e, k.known(w.sent))
		} else if w != nil && w.doubtful != nil && e.Position <= k.known(w.doubtful.Start) {
			k.failAt(w.sent, "refused", "%+v was committed while every attempt had been refused", e)
		}
	}
}

// linearize has Porcupine seek an order for each group. A write lasts from its first attempt to its first
// receipt. The final log is asked only what became of those that never got one.
func (k *checker) linearize() {
	histories := map[string][]porcupine.Operation{}
	add := func(c *Call, start, end time.Duration) {
		if name := groupOf(c.Op.account()); c.Op.inGroup() {
			histories[name] = append(histories[name], porcupine.Operation{Input: c, Call: int64(start), Return: int64(end)})
		}
	}
	for id, w := range k.writes {
		if w.receipt != nil {
			add(w.receipt, w.sent, w.receipt.End)
		} else if e, ok := k.byID[id]; ok {
			add(&Call{Kind: write, Op: w.op, Entry: e}, w.sent, math.MaxInt64)
		}
	}
	for _, c := range k.answers {
		if c.Kind == balance {
			add(c, c.Start, c.End)
		}
	}
	for name, history := range histories {
		k.groups++
		k.tested["porcupine"] += len(history)
		limit := 2 * time.Second
		if isBrief(name) {
			limit = time.Minute
		} else if k.undecided >= 20 && *drillList != "" { // hundreds of open-loop calls may wait at a frozen replica, and the check must end
			limit = 20 * time.Millisecond
		}
		switch result := porcupine.CheckOperationsTimeout(model, history, limit); {
		case result == porcupine.Illegal:
			k.fail("porcupine", "accounts %s* have no legal order", name)
		case result == porcupine.Unknown && isBrief(name):
			k.fail("porcupine", "no legal order was found for accounts %s* in %v", name, limit)
		case result == porcupine.Unknown:
			k.undecided++
		}
	}
}
