# One disk's stale record of a cold start made a sound replica set its data aside, or stalled a cold start

**Status: fixed.** The fix is [generations](../generations.md), from cluster version 5. Version 5 neither writes the file nor judges by it. `TestAMajoritysRecordOfADrillSetsNothingAside` passes, on an upgraded cluster whose disks still have the stale records.
The rest of this page describes version 4, which keeps the bug until its upgrade is finalised.

**How it showed.** An independent check of [the list of cold starts](storage-retention-hides-a-lost-branch.md) started copies of all five disks in isolation, as a restore drill, on real processes.
One disk of the real cluster was later replaced by its copy. That replica installed the cluster's checkpoint and voted, but kept the drill's record in `cold-starts`.
A sound replica that had stopped before the drill then set its data aside, and reported lost writes. After a power cut with two blank disks, it refused every checkpoint, and the cold start never ended. No write was lost.
An earlier build that sets a lost branch aside leaves such a file behind too.

**The cause.** Nothing ties a record to the log that its disk holds now, and a receiver believed any one donor. Our tests had corrupt records and records of other logs, but no intact record of another branch.

**The fix.** A record counts only if more than f peers, and at least two, have the same one. f goes by the donor's membership. A peer that the receiver has excluded for its branch still counts.
While a donor's record is unconfirmed, the copy waits until every peer has answered a poll or had time to.

We rejected dropping the list at each install. An earlier build would not drop it, and a sound replica would forget true records.

**The tests** are `TestAMinoritysRecordOfADrillSetsNothingAside` and `TestAMinoritysRecordOfADrillStallsNoColdStart`, and for the rule itself `TestOnlyAColdStartThatMoreThanFPeersRememberShowsAFork` and `TestAnExcludedPeerStillConfirmsAColdStart`.

**The cost.** [A lost branch that retention has passed](stall-lost-branch-without-an-era-lingers.md) is noticed only if three of the four peers answer and remember the restore, or both peers in a cluster of three. One was enough before.
A copy from a donor with a stale record can wait for one timeout. No format or message changes.

**What is left.** A stale record stays on its disk. So if three disks of five are replaced by their copies from the same drill, even one at a time, the bug returns.
`TestAMajoritysRecordOfADrillSetsNothingAside` shows that, and is expected to fail. To tell such records from true ones, a checkpoint would have to carry the list, which changes its format.

**The way out.** Stop each replica whose disk came from the drill, delete its `cold-starts`, and start it again. Replace a dead disk with an empty one, never with a copy.
