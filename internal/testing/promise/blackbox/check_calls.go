package blackbox

import "slices"

func (c *checker) checkCall(call *Call) {
	if call.Via == viaCommandLine {
		c.count(ExitStatusHolds)
	}
	switch {
	case call.Forbidden != "":
		c.count(call.Forbidden) // explain looks for its operations in the log
		if call.Ending == Answered {
			c.violate(call.Forbidden, "this call succeeded: %+v", *call)
		}
	case call.Ending == Refused:
		c.coverage[RefusalsHold].Checked += int64(len(call.Ops)) // likewise
	case call.Ending == Unknown:
	case len(call.Ops) == 0:
		c.checkRead(call)
	case len(call.Receipts) != len(call.Ops):
		c.violate(ReceiptsHold, "%s gave %d receipts for %d operations at %v", call.Via, len(call.Receipts), len(call.Ops), call.Done)
	default:
		c.report.Acknowledged += int64(len(call.Ops))
		for i, op := range call.Ops {
			c.checkReceipt(call, op, call.Receipts[i])
		}
		c.checkBatchOrder(call)
	}
}

func (c *checker) checkReceipt(call *Call, op Op, receipt Receipt) {
	if receipt.Position > c.end() {
		if len(c.FinalLogs) > 0 { // otherwise the readers may only have been behind
			c.count(ReceiptsHold)
			c.violate(ReceiptsHold, "%s acknowledged %+v with %+v at %v, but the log ends at %d", call.Via, op, receipt, call.Done, c.end())
		}
		return
	}
	entry := c.log[receipt.Position]
	var holds bool
	switch {
	case receipt.Position == 0:
		hasOtherBody := func(position uint64) bool { return c.log[position].Op != op }
		holds = receipt.Outcome == idConflict && (slices.ContainsFunc(c.positions[op.ID], hasOtherBody) || c.replayed < c.end())
	case entry.Position == 0:
		return // nobody read the position, which has made the run inconclusive
	case receipt.Outcome == idConflict:
		holds = entry.Op.ID == op.ID && entry.Op != op && entry.UnixNanos == receipt.UnixNanos
	default:
		holds = entry == Entry{receipt.Position, receipt.UnixNanos, receipt.Outcome, op}
	}
	c.count(ReceiptsHold)
	if !holds && call.Via == viaCommandLine {
		c.violate(ExitStatusHolds, "the command printed %+v for %+v, but the log has %+v", receipt, op, entry)
	} else if !holds {
		c.violate(ReceiptsHold, "%s acknowledged %+v with %+v at %v, but the log has %+v", call.Via, op, receipt, call.Done, entry)
	}
}

// checkBatchOrder skips the operations that another call may have committed first.
func (c *checker) checkBatchOrder(call *Call) {
	var previous uint64
	for i, op := range call.Ops {
		isRival := func(a attempt) bool { return a.call.Sent <= call.Done && a != attempt{call, i} }
		if slices.ContainsFunc(c.attempts[op.ID], isRival) {
			continue
		}
		position := call.Receipts[i].Position
		if previous != 0 {
			c.count(BatchesInOrder)
		}
		if position < previous {
			c.violate(BatchesInOrder, "in a batch sent by %s at %v, %s took position %d, and an earlier operation took %d", call.Via, call.Sent, op.ID, position, previous)
		}
		previous = position
	}
}

func (c *checker) checkRead(call *Call) {
	c.count(ReadsAreFresh)
	if seen := c.lastSeenBefore(call.Sent); call.ReadAt < seen {
		c.violate(ReadsAreFresh, "position %d had been seen before this read was sent: %+v", seen, *call)
	}
	if call.ReadAt > c.end() && len(c.FinalLogs) > 0 {
		c.violate(ReadsMatch, "the log ends at %d, before this read: %+v", c.end(), *call)
	}
	if call.ReadAt > c.replayed {
		return
	}
	c.count(ReadsMatch)
	if call.BalanceOf != "" {
		if want := c.model.at(call.BalanceOf, call.ReadAt); call.Account != want {
			c.violate(ReadsMatch, "the model has %+v for this read: %+v", want, *call)
		}
		return
	}
	var want Entry
	for _, position := range c.positions[call.LookupOf] {
		if position <= call.ReadAt {
			want = c.log[position]
		}
	}
	expired := call.Found == Entry{} && c.mayHaveExpired(want.Position, call.Done)
	if call.Found != want && !expired {
		c.violate(ReadsMatch, "the log has %+v for this look-up: %+v", want, *call)
	}
}
