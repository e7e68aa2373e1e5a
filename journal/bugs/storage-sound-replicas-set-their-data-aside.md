# One replica that returned from a lost branch made the sound replicas set their data aside

**Status: fixed.**

**How it showed.** An independent review of [the fix for returning replicas](storage-returning-replica-never-recovers.md) resumed three replicas without one, and then restarted all three.
The returning replica had the longer log and the later view. Replicas of the cluster's own branch fetched from it, found the contradiction, and set their data aside.
That puts the writes since the resume out of service, in favour of those that the operator had given up.

**The cause.** A contradiction shows that there are two branches, but not which is the cluster's. A replica gave way to any donor's checkpoint, to any donor's entries of a later
view, and to a single message of any primary. So one flipped bit in the hash that a primary sends with each heartbeat would have emptied every follower, with no fork at all.

**The fix.** Only the replica's own primary counts (`internal/consensus/vsr/fork_v4.go`). The replica stops acknowledging, and gives way once that primary has kept its office for four election timeouts,
which it can do only with a quorum of other replicas. Any donor that contradicts a replica is treated as silent for ten seconds, and the replica logs an error (`internal/replica/rebuild/fork.go`).

A sound replica now outlives a copy from the wrong branch, so its index must too. The copy could index a segment at positions that the replica had already executed. Those ids
replaced the replica's own, and a retry was paid again. A copy now skips such segments.

A replica on the lost branch can also be outvoted by its state hash before it gives way. It then rolled back, and installed a checkpoint over the lost writes, since its store had no
records left to compare. Such a replica now pulls the log before it copies a later checkpoint, and no replica installs one while its log is contradicted.

**The tests** are `TestOnlyTheReplicaOnTheLostBranchSetsItsDataAside`, on real processes, `TestAReplicaStopsOnlyForACommittedFork`, `TestAFlippedBitInThePrimarysLogStopsNoFollower`,
`TestADivergedReplicaPullsTheLogBeforeItCopiesALaterCheckpoint`, `TestNoCheckpointReplacesALogThatIsContradicted` and `TestNoIDOfACopiedBranchHidesTheReplicasOwn`.

**The cost.** A replica sets its data aside under two seconds later. A cold start that hears both branches may stall until an operator stops the replicas of the lost branch.

**Review.** The wait was three timeouts at first. An independent review found that too short: a primary's timeout may grow to three times its followers', and it proposes until its next tick.
A primary with a flipped bit and no quorum could thus outlast the wait by milliseconds, and every follower gave way. The wait is now four, which costs a returning replica 0.4 s more.
`TestAFlippedBitStopsNoFollowerOfAPrimaryWithTheLongestTimeout` fails with three.

**What remained,** and has pages of its own: a replica of the lost branch that no working primary had reached yet could still [stall a cold start, or replace the cluster's branch](storage-lost-branch-disrupts-the-cluster.md).
A replica that copied from it [could pay a retry twice](storage-lost-branch-indexed-late-pays-twice.md).
