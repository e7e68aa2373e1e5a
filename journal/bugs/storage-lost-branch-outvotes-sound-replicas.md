# Two replicas that return from a lost branch made the sound replicas take their own state for corrupt

**Status: fixed.**

**How it showed.** The outside checker's `lost-branch` showed it twice, before and after [eras](storage-lost-branch-disrupts-the-cluster.md). After a second power cut, all three sound replicas logged
`diverged`, refused clients and changed their primary. They were back within a second, and no write was lost. But `LedgerlogStateDiverged` tells the operator to suspect their memory and their answers.

**The cause.** `divergence.onBeacon` took hash samples from any peer, and a sample named only an entry's index. The two returning replicas confirmed each other's state at the end of their branch.
A sound replica kept that sample until it reached the same index on its own branch, and was then outvoted.

**The fix.** A sample names its entry's era, and samples of different eras are not compared. A sample from an earlier build names none, and is compared as before.

**The tests** are `TestALostBranchMakesNoSoundReplicaDoubtItsState` in `internal/replica`, and three cases of `TestComparison` in `internal/replica/health`.

**The cost.** Once an era has begun, a beacon is up to 24 bytes longer. An earlier build ignores the field, and so can still be outvoted in this way.
