# After every machine was restored from images, a disk with the lost writes could discard them, or keep replicas from their votes

**Status: fixed.** The fix is [generations](../generations.md), from cluster version 5. Every cold start opens a generation, which every checkpoint lists, and a dropped tail is kept. Both marked tests pass. The returning replica now waits for `ledgerlog set-aside`, since the restored cluster may be a copy.
The rest of this page describes version 4, which keeps the bug until its upgrade is finalised.

**How it showed.** An independent review put all five machines back from images, in virtual time, which is far beyond the fault budget. One machine then returned with the disk that it had before.
It should set its data aside, and be rebuilt. Three other things could happen. None was run on real processes.

1. **It dropped the lost writes.** It exited with `entry 10@v32 does not follow entry 9@v32, which was executed last`, and voted after its restart. It set nothing aside, and its errors blamed the machine's memory.
2. **It passed its branch on.** A blank replica copied the lost branch from it. Each then set its data aside in turn, and copied that branch from the other: 28 rounds in 30 seconds.
3. **It waited** without a vote or a notice, until the cluster's log was as long as its own. A second review found this case.

**The cause.** A roll call that hears a disk with history in every slot begins no [era](storage-lost-branch-disrupts-the-cluster.md), so both branches can have the same view. A replica compared hashes only in memory,
which after a restart begins at its last commit, and relied on views for anything earlier. So a shorter log of the same view did not contradict it. It was outvoted on its state instead, and repaired that from the cluster's checkpoint.
And nothing told a blank replica which branch a donor was on. Our tests of forks had all begun an era, and the simulator never lets a cold start lose a write.

**The fix** has five rules. The specification needs no change, since each only refuses a copy or needs a fork.

| Rule | Test that fails without it |
|---|---|
| A primary whose log ends before a commit of its own view contradicts the replica (`compareLength`). | `TestAReturningReplicaDoesNotWaitForARestoredClusterToGrow` |
| A checkpoint is compared with the log on disk before an install (`checkAgainstStoredLog`). | `TestARepairInstallsNoCheckpointOverALostBranch` |
| A repair that has emptied the store executes its log again, before it installs a checkpoint beyond that log (`awaitsReplay`). | `TestARepairKeepsALostBranchThatTheClusterHasTrimmedPast` |
| A replica that its primary contradicts offers no entries and no checkpoint. | `TestTwoReplicasDoNotPassALostBranchBackAndForth` |
| A replica that has a primary copies neither from a peer that has no vote and no primary. [A later fix](stall-copying-replica-passes-on-a-lost-branch.md) made this rule stricter. | `TestABlankReplicaCopiesNoLostBranchFromAPeerWithoutAPrimary` |

These tests are in `internal/replica/restored_test.go`, with the review's two for the first case. The third and fifth rules close two more cases that the work on this fix found. In both, the primary cannot reach the returning replica.

An independent check then found two gaps on real processes: [retention hid the lost branch](storage-retention-hides-a-lost-branch.md), and [a slow copy still passed it on](stall-copying-replica-passes-on-a-lost-branch.md).

A wrong state is no evidence of a fork under any of these rules. The first needs a report that is newer than the commit, and two of its fields. The second needs an entry that passes its checksum.
`TestOnlyAFreshReportOfTheSameViewShowsThatThePrimarysLogIsTooShort` and `TestARepairEndsAlthoughTheClusterHasTrimmedPastItsLog` check the harmless twins.
One or two machines also returned in 200 combinations of lengths, checkpoints, restarts, blank peers and broken links. In each the lost branch was set aside, and all five replicas voted within 14 seconds.

**The cost.** An inventory gains a field, which an earlier build ignores. A donor of an earlier build still offers its lost branch.
A replica that has just restarted is no donor of entries or checkpoints until it has found the primary, unless the receiver has no primary either.
A repair that its peers have trimmed past executes its log once more before the install. A returning replica may still log that its state is in doubt, before it sets its data aside.

**What remains.** A disk does not show that its last entries had committed. If the branches differ only in those, the replica drops them like any entries that an election has replaced, and with no era no file lists them.
`TestAReplicaThatReturnsToARestoredClusterKeepsItsOnlyLostWrite` shows that, and is expected to fail. The replica has the same disk, and gets the same messages, as a follower whose last entry never committed. So it cannot tell by itself.
To list every such entry would write a file and a warning after ordinary elections. [A second cluster](storage-second-cluster-outranks-the-real-one.md) can do the same harm.

A replica also drops a whole lost branch if retention has passed that branch, and [no more than f peers remember the cold start](storage-retention-hides-a-lost-branch.md).
`TestAReturningReplicaKeepsALostBranchThatNoPeerRemembers` shows that, and is expected to fail. With so few, it may also install a checkpoint before its restart has executed the first lost write. That case was found by reading, and has no test.

**The way out** is in [the runbook](../../docs/runbooks.md#a-replica-has-set-its-data-aside): move a newer disk's data away before its replica starts.
