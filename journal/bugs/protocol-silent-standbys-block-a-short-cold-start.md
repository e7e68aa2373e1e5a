# Three silent machines block a restart after a power cut, even if some of them are only standbys

**Status: open.** The cure would bring back a fork that loses writes.

**How it shows.** Five members and a standby lose power, with `cold_start_wait` set. Three members come back on vouched disks. Two members and the standby stay down.
The three used to go on after the wait. Now they wait until one more machine answers, or until an operator runs `ledgerlog resume`. No write is lost.
Three dead standbys block a restart in the same way, with or without `cold_start_wait`, although every member answers.

That breaks [promises](../checks/list-of-promises.md) M3, that a standby never counts toward a restart, and C4, that three vouched disks resume after the wait.
[The outside checker](../../blackbox/README.md) reports it as `standby-awaited`: `blackbox/run -seed 9146 -only cold-start` drew it once in 17 cold starts.

**Cause.** A roll call that no operator has ordered goes on only if at most two known slots are silent (`fewAreSilent` in `internal/consensus/vsr/trust.go`).
That rule is the fix for [a fork after a swap](protocol-one-snapshot-forks-after-a-swap.md), and for [former members that restart the old cluster](protocol-former-members-restart-old-cluster.md).

**Why both cannot be had.** Call the members 0 to 4, and the standby 5. Compare two histories.

1. The power is cut. Machines 2, 3 and 4 return, and 0, 1 and 5 stay down.
2. Machine 4 fails, and the cluster swaps 5 in for it. Members 0, 1 and 5 go on, and commit writes. Machines 2 and 3 are restored from snapshots, watermarks included,
   that were taken just as 4 failed. Machine 4 returns with its disk. A partition keeps 2, 3 and 4 from the rest.

In both, machines 2, 3 and 4 hold the same bytes and get the same messages, so they must do the same thing. M3 and C4 say that they go on in the first history.
In the second, only two members are faulty, and going on starts a second cluster that lacks acknowledged writes, which breaks P1. ledgerlog stalls rather than guess, so P1 wins.

**Could a part be had?** A second reading tried three narrower rules. Each of them loses writes within the budget.

- *Go on if every member answers.* Three swaps make 0, 1, 5, 6 and 7 the members. Members 0 and 1 and the former member 2 are restored, and 3 and 4 return as they failed.
  All five old members answer, and only two present members are faulty. `TestFiveOldDisksAwaitThreeStandbysThatMayHaveBecomeMembers` elects a second primary if the rule is taken out.
  The specification agrees, even if every member must answer with history: with three members and two standbys, `waits-not-for-standbys` loses a write in 15 steps.
- *Ignore a standby that the log shows to be dead, or without a seat.* It may have been repaired, seated and swapped in after the snapshots were taken.
- *Make a swap leave a trace first.* The snapshots can be older than any trace, and the member that is swapped out is down. Only never swapping out a dead member would help, and that is what standbys are for.

**Test.** `TestASilentStandbyDoesNotBlockAShortColdStart` in `internal/testing/sim` is the first history, and is expected to fail.
`TestOldDisksAwaitAStandbyThatMayHaveBecomeAMember` is the second, and passes. With the rule taken out, the first test passes and the second elects a second primary.
`TestAShortColdStartGoesOnOnceTheStandbyAnswers` shows that the standby's answer is all that is missing.

**What remains.** Start any one of the silent machines, on an empty directory if need be, or run [`ledgerlog resume`](../../docs/runbooks.md#the-power-was-cut). Remove a standby that is gone for good.
Status used to name only the silent members. It now also names the standby that would let the wait end (`TestStatusNamesTheStandbyThatAShortColdStartNeeds`).
A fix needs a witness outside the replicas that says who the members are, as does [a quorum of old disks](protocol-a-quorum-of-old-disks-forks.md).
