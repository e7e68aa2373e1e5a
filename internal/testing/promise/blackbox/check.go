package blackbox

import (
	"math"
	"slices"
	"time"
)

const never = time.Duration(math.MaxInt64)

// A checker holds a record, and what has been worked out from it so far.
type checker struct {
	*Record
	report   *Report
	coverage map[Rule]*Coverage

	// These slices are indexed by position, so their first element is unused.
	log       []Entry         // all readers' pages, merged; a zero Entry where nobody read the position
	sentAt    []time.Duration // when the earliest call that can have put the operation there was sent
	notBefore []time.Duration // the position cannot have been committed before this time
	seenBy    []time.Duration // the position, or a later one, had been reported to a client by this time

	attempts  map[string][]attempt // by id, in the order sent
	positions map[string][]uint64  // by id, ascending
	model     model
	replayed  uint64 // the last position that the model has executed
}

// An attempt is one operation of one call.
type attempt struct {
	call  *Call
	index int
}

// Check tests a record against every rule.
func Check(record *Record) *Report {
	c := &checker{
		Record: record, report: &Report{}, coverage: map[Rule]*Coverage{},
		attempts: map[string][]attempt{}, positions: map[string][]uint64{}, model: model{},
	}
	for _, rule := range Rules {
		c.coverage[rule] = &Coverage{Rule: rule}
		c.report.Coverage = append(c.report.Coverage, c.coverage[rule])
	}
	c.indexAttempts()
	c.mergeLog()
	c.findWhenSeen()
	c.explainLog()
	c.checkDuplicateWindow()
	c.replay()
	for i := range c.Calls {
		c.checkCall(&c.Calls[i])
	}
	c.checkExpiries()
	c.checkLogEnds()
	c.checkSilences()
	c.checkResumption()
	c.checkReplicas()
	c.checkRegisters()
	if c.report.Acknowledged == 0 {
		c.inconclusive("no write was acknowledged")
	}
	if len(c.FinalLogs) == 0 {
		c.inconclusive("no final log was read, so the latest responses could not be checked")
	}
	c.report.Passed = len(c.report.Violations) == 0 && len(c.report.Failures) == 0
	return c.report
}

func (c *checker) end() uint64 { return uint64(len(c.log) - 1) }

func (c *checker) indexAttempts() {
	for i := range c.Calls {
		for index, op := range c.Calls[i].Ops {
			c.attempts[op.ID] = append(c.attempts[op.ID], attempt{&c.Calls[i], index})
		}
	}
	for _, attempts := range c.attempts {
		slices.SortStableFunc(attempts, func(a, b attempt) int { return int(a.call.Sent - b.call.Sent) })
	}
}

// mergeLog builds one log from all pages. The final logs go first, so that where
// readers disagree, receipts are compared with what the cluster ended up holding.
func (c *checker) mergeLog() {
	var sent uint64 // operations, which bounds the positions that can exist
	for _, call := range c.Calls {
		sent += uint64(len(call.Ops))
	}
	c.log = make([]Entry, 1)
	for _, final := range []bool{true, false} {
		for _, page := range c.Pages {
			if page.Final == final && len(page.Entries) > 0 {
				c.mergePage(page, sent)
			}
		}
	}
	for position, entry := range c.log {
		if entry.Position != 0 {
			c.positions[entry.Op.ID] = append(c.positions[entry.Op.ID], uint64(position))
		}
	}
}

func (c *checker) mergePage(page Page, maxPosition uint64) {
	c.count(PagesAreWhole)
	next := page.From
	if next == 0 {
		next = page.Entries[0].Position
	}
	for _, entry := range page.Entries {
		if entry.Position != next || next == 0 || next > maxPosition {
			c.violate(PagesAreWhole, "%s gave position %d where %d was due, at %v", page.Via, entry.Position, next, page.Done)
			return
		}
		for c.end() < next {
			c.log = append(c.log, Entry{})
		}
		if c.log[next].Position == 0 {
			c.log[next] = entry
		} else {
			c.count(ReadersAgree)
		}
		if c.log[next] != entry {
			c.violate(ReadersAgree, "%s gave %+v at %v, but another reader got %+v", page.Via, entry, page.Done, c.log[next])
		}
		next++
	}
}

func (c *checker) findWhenSeen() {
	c.seenBy = slices.Repeat([]time.Duration{never}, len(c.log)+1) // the extra element stands for all positions beyond the log
	see := func(position uint64, at time.Duration) {
		position = min(position, c.end()+1)
		c.seenBy[position] = min(c.seenBy[position], at)
	}
	for _, call := range c.Calls {
		see(call.ReadAt, call.Done)
		for _, receipt := range call.Receipts {
			see(receipt.Position, call.Done)
		}
	}
	for _, page := range c.Pages {
		if len(page.Entries) > 0 {
			see(page.Entries[len(page.Entries)-1].Position, page.Done)
		}
	}
	for position := c.end(); position > 0; position-- {
		c.seenBy[position] = min(c.seenBy[position], c.seenBy[position+1])
	}
}

// lastSeenBefore returns the highest position that had been reported to any client before a time.
func (c *checker) lastSeenBefore(at time.Duration) uint64 {
	seen, _ := slices.BinarySearch(c.seenBy[1:], at)
	return uint64(seen)
}

// explainLog finds, for each entry, a call that may have put it there.
func (c *checker) explainLog() {
	c.sentAt, c.notBefore = make([]time.Duration, len(c.log)), make([]time.Duration, len(c.log))
	spent := map[attempt]bool{}
	for position := uint64(1); position <= c.end(); position++ {
		if entry := c.log[position]; entry.Position != 0 {
			c.sentAt[position] = c.explain(entry, spent)
			c.count(WritesInOrder)
		}
		c.notBefore[position] = max(c.notBefore[position-1], c.sentAt[position])
		if c.seenBy[position] < c.sentAt[position] {
			c.violate(WritesInOrder, "%+v was sent at %v, but that position had been passed at %v", c.log[position], c.sentAt[position], c.seenBy[position])
		}
	}
}

// explain returns when the earliest call that may have caused an entry was sent. An answered call
// explains only the position on its receipt. A call of unknown outcome explains any one position,
// but no second position. A refused call explains no position, and neither does a retry that was
// sent within the duplicate window.
func (c *checker) explain(entry Entry, spent map[attempt]bool) time.Duration {
	c.count(CallsRunOnce)
	var answered, unknown []attempt
	blame, firsts := CallsRunOnce, 0
	for _, a := range c.attempts[entry.Op.ID] {
		switch {
		case a.call.Ops[a.index] != entry.Op:
		case a.call.Forbidden != "":
			blame = a.call.Forbidden
		case a.call.Ending == Refused && a.call.Via == viaCommandLine:
			blame = ExitStatusHolds
		case a.call.Ending == Refused:
			blame = RefusalsHold
		case c.sentWithinWindow(a.call, entry):
		case a.call.Ending == Unknown && !spent[a]:
			unknown = append(unknown, a)
		case a.index < len(a.call.Receipts) && a.call.Receipts[a.index].Position == entry.Position:
			answered = append(answered, a)
			if !a.call.Receipts[a.index].Duplicate {
				firsts++
			}
		}
	}
	if firsts > 1 {
		c.violate(CallsRunOnce, "%d calls were each told that they were the first to commit %+v", firsts, entry)
	}
	switch {
	case len(answered) > 0 && len(unknown) > 0:
		return min(answered[0].call.Sent, unknown[0].call.Sent)
	case len(answered) > 0:
		return answered[0].call.Sent
	case len(unknown) > 0:
		spent[unknown[0]] = true
		return unknown[0].call.Sent
	}
	c.violate(blame, "no call accounts for %+v; its id was sent %d times", entry, len(c.attempts[entry.Op.ID]))
	return 0
}

// startAllowance is how long a Go call may take to begin, after the time that is recorded for it.
const startAllowance = 250 * time.Millisecond

// sentWithinWindow reports whether an entry's id had run before, and was certainly still within
// the duplicate window when a call was sent. Only the Go client promises that for the call's beginning.
// Any other caller may have had to connect first, but has sent its request by the time that it gives up.
func (c *checker) sentWithinWindow(call *Call, entry Entry) bool {
	sentBy := call.Done
	if call.Via == viaGo {
		sentBy = min(sentBy, call.Sent+startAllowance)
	}
	positions := c.positions[entry.Op.ID]
	i, _ := slices.BinarySearch(positions, entry.Position)
	return i > 0 && !c.mayHaveExpired(positions[i-1], sentBy)
}

// mayHaveExpired reports whether a position can have been older than the retention at a time.
func (c *checker) mayHaveExpired(position uint64, at time.Duration) bool {
	return c.RetainAge > 0 && at-c.notBefore[min(position, c.end())] >= c.RetainAge
}

func (c *checker) checkDuplicateWindow() {
	for id, positions := range c.positions {
		for i, position := range positions {
			c.count(IDsRunOnce)
			if i > 0 && !c.mayHaveExpired(positions[i-1], c.seenBy[position]) {
				c.violate(IDsRunOnce, "%s ran at positions %d and %d, at most %v apart", id, positions[i-1], position, c.seenBy[position]-c.notBefore[positions[i-1]])
			}
		}
	}
}

func (c *checker) checkExpiries() {
	for _, page := range c.Pages {
		oldest := page.Oldest
		if page.From == 0 && len(page.Entries) > 0 {
			oldest = page.Entries[0].Position
		}
		if oldest == 0 {
			continue
		}
		c.count(ExpiryIsDue)
		if oldest > 1 && !c.mayHaveExpired(oldest-1, page.Done) {
			c.violate(ExpiryIsDue, "at %v, %s had nothing before position %d", page.Done, page.Via, oldest)
		}
	}
}

// checkLogEnds checks that each page of ReadLog is full, or reaches all that was seen before the call.
func (c *checker) checkLogEnds() {
	const fullPageBytes, entryBytes = 60 << 10, 64
	for _, page := range c.Pages {
		bytes, next := 0, page.From
		for _, entry := range page.Entries {
			bytes, next = bytes+entryBytes+len(entry.Op.Memo), entry.Position+1
		}
		if !page.Current || bytes >= fullPageBytes || next == 0 {
			continue
		}
		c.count(ReadsAreFresh)
		if seen := c.lastSeenBefore(page.Sent); next <= seen {
			c.violate(ReadsAreFresh, "position %d had been seen by %v, and %s then gave a log that ends at %d", seen, page.Sent, page.Via, next-1)
		}
	}
}

// replay executes the log on the model.
func (c *checker) replay() {
	for _, entry := range c.log[1:] {
		if entry.Position == 0 {
			c.inconclusive("no reader saw position %d, so the replay stopped there", c.replayed+1)
			return
		}
		var outcome string
		if entry.Op.Currency == "" {
			outcome = c.model.transfer(entry.Position, entry.Op)
		} else {
			c.checkLimit(entry)
			outcome = c.model.open(entry.Position, entry.Op, entry.Outcome == tooManyAccounts)
		}
		c.count(OutcomesMatch)
		if outcome != entry.Outcome {
			c.violate(OutcomesMatch, "the model says %s for %+v", outcome, entry)
		}
		c.replayed++
	}
}

// checkLimit tests an opening against every limit on accounts that can have been in force.
func (c *checker) checkLimit(entry Entry) {
	if len(c.Limits) == 0 && entry.Outcome != tooManyAccounts || entry.Outcome == accountExists {
		return
	}
	c.count(LimitHolds)
	for _, change := range c.Limits {
		overwritten := change.Ending == Answered && slices.ContainsFunc(c.Limits, func(later LimitChange) bool {
			return later.Ending == Answered && later.Sent > change.Done && later.Done < c.notBefore[entry.Position]
		})
		possible := change.Ending != Refused && change.Sent <= c.seenBy[entry.Position] && !overwritten
		full := len(c.model) >= change.Accounts
		if possible && full == (entry.Outcome == tooManyAccounts) {
			return
		}
	}
	c.violate(LimitHolds, "with %d accounts open, no limit that can have been in force explains %+v", len(c.model), entry)
}
