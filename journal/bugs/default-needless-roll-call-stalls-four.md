# After an outage, one restarted replica took every voter's seat with a needless roll call, and one bad disk then stalled four healthy replicas

**Status: fixed.**

**How it showed.** The links between the sites failed for over four seconds. Meanwhile one replica restarted, and another's disk hung unnoticed. When the links returned, the restarted replica
called the roll before the voters could elect a primary. The bad disk could not store the call's view, so the call never closed.

**Cause.** The voters' time to elect was counted from the loss of the primary, so the outage used it up. And a disk that had nothing to write was taken to be working.

**Fix.** In `internal/consensus/vsr/stalemate.go`. While a quorum of voters answers, they get ten election timeouts, counted only while the caller's polls are complete. Then the caller asks each replica to
complete a write, and one that does not counts as silent. Those reports travel as a roll call's answers would, so a replica that nobody can dial begins no such call either.

**Test.** The script `needless-roll-call`, and `TestAReplicaThatNobodyCanDialBeginsNoRollCall`.

**Cost.** Where voters exist but cannot reach each other, a roll call begins about a second later than before. Two new fields in messages. A replica of an older build is not checked.

**A second stall.** If no quorum of voters reaches each other for those four seconds, a call is needed. A member that died between the check and the call's commit was then awaited, since the call had taken the voters' seats.
From cluster version 5, [the former voters close the next call without that member](../incumbents-finish-a-roll-call.md). The tests are `TestFourReplicasGoOnIfTheFifthDiesDuringANeededRollCall` and the script `death-in-a-roll-call`.

**Two related suspicions** were tried, and do not hold. With the link between two sites down, restarting any replica leaves the cluster taking writes (`TestARestartWhileTwoSitesAreCutOffStallsNothing`),
though a replica that reaches only two voters gets its own vote back only when the link does. And a replica that nobody can dial begins no call (`TestAReplicaThatNobodyCanDialBeginsNoRollCall`).
