package statemachine

import (
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// This file is the serial part of execution. It runs under [Machine.executing], and can't fail or wait.

// An entryRun is what a [planExecutor] knows of the entry that it is executing.
type entryRun struct {
	entry   *plannedEntry
	context ledger.Context   // its position is that of the next record
	known   ledger.Directory // the accounts that were open before the entry
	open    *segment.Builder
	refuser refuser
	// detailBytes counts the details of the entry's records so far. Those are mostly the legs of holds that have ended, which no entry shows.
	detailBytes int

	// These are working memory.
	op, ending ledger.Op
	resolved   ledger.Resolved
	details    []byte
}

// keysAhead is how many operations ahead of execution the slots of the id index are loaded.
const keysAhead = 3 * ledger.WarmStride

func (x *planExecutor) execute() (count int) {
	return x.executeEach(func(_ int, e *plannedEntry) (extraBytes int) {
		if e.Kind != vsr.KindOperations {
			return 0
		}
		x.executeOperations(e)
		return x.detailBytes
	})
}

// begin makes an entry the current one.
func (x *planExecutor) begin(e *plannedEntry) {
	s := x.state
	x.entry, x.known, x.open, x.detailBytes = e, s.accounts.Directory(), s.history.Open(), 0
	x.context = x.contextOf(e)
	x.refuser.reset(&s.spent, s.rules(), e.Time)
	if s.accounts.OpenHolds() > 0 {
		x.answerFromOpenHolds()
	}
}

// executeOperations gives each of an entry's operations its receipt, and runs those that are new.
func (x *planExecutor) executeOperations(e *plannedEntry) {
	s, c, plan := x.state, &x.context, e.plan
	x.begin(e)
	x.expireHolds()
	accounts, known, sealed := s.accounts, x.known.Len(), x.machine.options.AwaitConfirmation
	receipts, keys, afters := x.receipts[e.from:e.to], x.keys[e.from:e.to], ledger.ReadAfters(e.Body)
	for i := range receipts {
		if (e.from+i)%ledger.WarmStride == 0 {
			x.warm(e.from + i)
		}
		receipt, id := &receipts[i], plan.Key(i)
		var since ledger.Position
		if x.refuser.doubts {
			since = afters.Next()
		}
		isNew := receipt.Outcome == 0 && !x.refuser.mayRefuse(plan, i, id, since) && x.inserter.AddIfNew(keys[i], (*[16]byte)(id))
		if isNew || x.addUnlessAnswered(i, since, receipt) {
			receipt.Position, receipt.Time = c.Position, c.Time
			c.Writer = accounts.Enroll(plan.Writer(i), c.Position)
			if plan.IsTransferWithin(i, known) {
				receipt.Outcome = accounts.ExecuteTransfer(plan, i, c)
				x.endRecord(s.records.encoder.AppendTransfer(x.beginRecord(ledger.MaxTransferRecordBytes), plan, i, receipt.Outcome, c))
			} else {
				x.run(i, receipt)
			}
		}
		if sealed {
			receipt.Seal() // before the running hash, so that no moment is uncovered
		}
		s.hash.addAnswer(receipt)
	}
	x.inserter.Flush()
	s.hash.add(uint64(x.open.Checksum()))
	s.records.twinEncoder = s.records.encoder
}

// warm begins to load what the operations some way after one of the group will need.
func (x *planExecutor) warm(op int) {
	from, to := min(op+keysAhead, len(x.keys)), min(op+keysAhead+ledger.WarmStride, len(x.keys))
	if op == 0 {
		from = 0
	}
	keys := append(make([]idindex.Key, 0, 2*(keysAhead+ledger.WarmStride)), x.keys[from:to]...)
	for ; x.warmedEndings < len(x.endingKeys) && x.endingKeys[x.warmedEndings].op < to; x.warmedEndings++ {
		keys = append(keys, x.endingKeys[x.warmedEndings].key)
	}
	x.inserter.Warm(keys)
	x.state.accounts.Warm(&x.lookahead, op)
}

// beginRecord returns the buffer to which the next record is appended.
func (x *planExecutor) beginRecord(maxBytes int) []byte {
	if buffer := x.open.Room(maxBytes); buffer != nil {
		return buffer
	}
	buffer, _, startsBlock := x.open.BeginRecord(maxBytes)
	if startsBlock {
		x.state.records = recordWriter{}
	}
	return buffer
}

// endRecord gives the next position to the record that was appended to beginRecord's buffer. The running
// hash takes in the checksum of each block, and so covers every byte of history at no further cost.
func (x *planExecutor) endRecord(buffer []byte) {
	if x.open.EndSingle(buffer, x.entry.Age) {
		x.state.hash.add(uint64(x.open.Checksum()))
	}
	x.context.Position++
}

// run executes operation i of the entry, whose id is new and has been added to the index.
func (x *planExecutor) run(i int, receipt *ledger.Receipt) {
	s, op, c, d := x.state, &x.op, &x.context, &x.state.decision
	x.entry.plan.Decidable(i, op, &x.resolved, &x.known)
	s.accounts.Decide(d, op, &x.resolved, c)
	if op.Kind.NamesHold() && d.Outcome != ledger.Applied && x.noteEnding(op.Hold()) {
		s.accounts.Decide(d, op, &x.resolved, c)
	}
	if decline := s.rules().Decline; decline != nil && d.Outcome == ledger.Applied && op.Kind != ledger.Transfer {
		d.Outcome = decline(op)
	}
	if work := d.WorkBytes(); work > 0 {
		x.machine.costs.workBytes.Add(int64(work))
	}
	s.accounts.Apply(d)
	receipt.Outcome, receipt.DeclinedAccount = d.Outcome, d.DeclinedAccount
	if op.Kind == ledger.Cut && d.Outcome == ledger.Applied {
		s.makeCut(op.ID, c)
	}
	x.details = d.AppendDetails(x.details[:0])
	x.record(op, &ledger.Verdict{Outcome: d.Outcome, Parties: x.resolved.Parties, Time: c.Time, Writer: c.Writer, Details: x.details, Logged: x.resolved.Logged})
	if d.Ending != 0 && d.Outcome == ledger.Applied {
		x.recordEnding(ledger.HoldEnd, d.Ending, nil)
	}
}

func (x *planExecutor) record(op *ledger.Op, v *ledger.Verdict) {
	x.endRecord(x.state.records.encoder.Append(x.beginRecord(v.MaxBytes(op)), op, v))
	x.detailBytes += len(v.Details)
}

// recordEnding writes the record that ends the hold of the latest decision. No client has sent that record.
func (x *planExecutor) recordEnding(kind ledger.Kind, ending ledger.Outcome, details []byte) {
	x.ended = append(x.ended, endedHold{ending: ending})
	d, hold := &x.state.decision, &x.ended[len(x.ended)-1].id
	var key ledger.ID
	d.EndedHold(hold, &key, &x.ending)
	x.inserter.Add((*[16]byte)(&key))
	x.ending.Kind = kind
	x.record(&x.ending, &ledger.Verdict{Outcome: ledger.Applied, Time: x.context.Time, Writer: ledger.EndingWriter(hold.Party), Details: details})
	if len(x.endedLegs) == 0 {
		return
	}
	if _, wanted := x.endedLegs[*hold]; wanted {
		x.endedLegs[*hold] = x.state.accounts.HoldLegs(d)
	}
}

// maxEndedScans is how many resolves of a group may each scan the holds that the group has ended. That costs less than putting them all in a map.
const maxEndedScans = 16

// noteEnding tells the context if the group has ended a hold, and reports whether the context has changed.
func (x *planExecutor) noteEnding(id ledger.ScopedID) (changed bool) {
	x.endedScans++
	for i := range x.ended {
		if hold := &x.ended[i]; hold.id == id || x.endedScans > maxEndedScans {
			x.endings[hold.id] = hold.ending
			changed = true
		}
	}
	if x.endedScans > maxEndedScans {
		x.ended = x.ended[:0]
	}
	return changed
}

// minExpiryBytes is about how many bytes of expiries any entry may write: some 500 holds of one leg, which take
// under a millisecond. An entry may also write as many as it has itself, so expiry keeps up with any load.
const minExpiryBytes = 16 << 10

// expireHolds begins an entry with the expiries that are due at its time, as far as [minExpiryBytes] allows. Then it expires the overdue
// holds that the entry's new resolves and adjustments name. So a resolve is told that its hold has expired only once the money is free.
func (x *planExecutor) expireHolds() {
	accounts, e := x.state.accounts, x.entry
	for count := 0; count*ledger.MinRecordBytes+x.detailBytes < minExpiryBytes+len(e.Body); count++ {
		op, due := accounts.DueExpiry(e.Time)
		if !due {
			return
		}
		if count%ledger.Stride == 0 {
			accounts.WarmExpiries(e.Time)
		}
		if !x.expire(&op) {
			break
		}
	}
	overdue := func(i int) (hold ledger.ScopedID, is bool) {
		if !e.plan.Kind(i).NamesHold() {
			return hold, false
		}
		e.plan.Op(i, &x.op)
		return x.op.Hold(), accounts.IsOverdue(x.op.Hold(), e.Time)
	}
	for _, i := range x.foresee(func(i int) bool { _, is := overdue(i); return is }) {
		if hold, is := overdue(i); is {
			x.expire(&ledger.Op{Kind: ledger.Expiry, ID: hold.ID, Party: hold.Party})
		}
	}
}

// expire executes an expiry that is due. It reports false if memory is corrupt.
func (x *planExecutor) expire(op *ledger.Op) bool {
	s := x.state
	s.accounts.Decide(&s.decision, op, nil, &x.context)
	if s.decision.Outcome != ledger.Applied {
		s.history.Corruption().Report(errLostHold)
		return false
	}
	s.accounts.Apply(&s.decision)
	x.details = s.decision.AppendDetails(x.details[:0])
	x.recordEnding(ledger.Expiry, ledger.HoldExpired, x.details)
	return true
}
