package rebuild

import "time"

// A copy that follows the latest checkpoint fetches a record twice, if the record leaves a kept receipt: once in its
// segment, and again when that is thinned. So following can lose ground on a link that outruns the log.
// A pinned copy fetches each new record once, as log, and thins it itself. It pays for that with disk space
// for the staged log, and with the time to execute it. So a copy pins early only if receipts take much of its link.

// receiptGrowth measures a copy's progress, from when it has worked its way back to the kept receipts.
type receiptGrowth struct {
	since        time.Duration // when the measurement began; zero if it has not
	missingBytes int64         // what the plan lacked then
	addedBytes   int64         // of the files of receipts that later plans have added
	gainedBytes  int64         // by how much less the latest plan lacks; negative if the copy has lost ground
}

// observe takes in a new plan.
func (g *receiptGrowth) observe(now time.Duration, plan *copyPlan) {
	switch {
	case g.since != 0:
		g.addedBytes += plan.newKeptBytes
		g.gainedBytes = g.missingBytes - plan.missingBytes
	case plan.reachedKept:
		*g = receiptGrowth{since: now, missingBytes: plan.missingBytes}
	}
}

func (g *receiptGrowth) measured(now time.Duration) bool {
	return g.addedBytes > 0 && now-g.since >= checkpointTime
}

// halvesTheGain reports whether the copy would have gained over twice as much without the new receipts.
func (g *receiptGrowth) halvesTheGain(now time.Duration) bool {
	return g.measured(now) && g.gainedBytes < g.addedBytes
}

// outrunsTheCopy reports whether the copy has lost ground.
func (g *receiptGrowth) outrunsTheCopy(now time.Duration) bool {
	return g.measured(now) && g.gainedBytes < 0
}

// hasRoomToPin reports whether the disk can hold what a plan lacks, and the log that grows while that is copied.
func (r *Receiver) hasRoomToPin(plan *copyPlan) bool {
	return float64(plan.missingBytes)+r.logGrowthWhileCopying(plan.missingBytes) < float64(r.credit.left())
}
