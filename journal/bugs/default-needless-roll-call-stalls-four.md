# After an outage, one restarted replica took every voter's seat with a needless roll call, and one bad disk then stalled four healthy replicas

**Status: partly fixed.**

**How it showed.** The links between the sites failed for over four seconds. Meanwhile one replica restarted, and another's disk hung unnoticed. When the links returned, the restarted replica
called the roll before the voters could elect a primary. The bad disk could not store the call's view, so the call never closed.

**Cause.** The voters' time to elect was counted from the loss of the primary, so the outage used it up. And a disk that had nothing to write was taken to be working.

**Fix.** In `internal/vsr/stalemate.go`. While a quorum of voters answers, they get ten election timeouts, counted only while the caller's polls are complete. Then the caller asks each replica to
complete a write, and one that does not counts as silent. Those reports travel as a roll call's answers would, so a replica that nobody can dial begins no such call either.

**Test.** The script `needless-roll-call`, and `TestAReplicaThatNobodyCanDialBeginsNoRollCall`.

**Cost.** Where voters exist but cannot reach each other, a roll call begins about a second later than before. Two new fields in messages. A replica of an older build is not checked.

**What remains.** Suppose that no quorum of voters reaches each other for those four seconds, so that a call is needed. A member that dies in the few round trips between the check and the call's commit is then awaited.
The call has taken the voters' seats, so four healthy replicas stall until that member returns, or a blank replica stands in for it. `TestFourReplicasGoOnIfTheFifthDiesDuringANeededRollCall` shows it, and is expected to fail.
No fix has been tried, because none is both small and safe. To give a seat back, a replica would have to know that the call can no longer commit, and the silent member may only be slow.
To go on without that member is a short call, which trusts disks, and which only `cold_start_wait` or an operator may allow. A call could instead trust the memory of a quorum that voted until it answered.
But that is a new rule for the specification, and needs a new field in the answers, and a proof that such memory still counts after a failed call.

**Two related suspicions** were tried, and do not hold. With the link between two sites down, restarting any replica leaves the cluster taking writes (`TestARestartWhileTwoSitesAreCutOffStallsNothing`),
though a replica that reaches only two voters gets its own vote back only when the link does. And a replica that nobody can dial begins no call (`TestAReplicaThatNobodyCanDialBeginsNoRollCall`).
