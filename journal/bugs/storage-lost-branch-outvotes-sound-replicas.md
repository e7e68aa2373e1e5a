# Two replicas that return from a lost branch make the sound replicas take their own state for corrupt

**Status: open.**

**How it showed.** The outside checker's `lost-branch` showed it twice, before and after [eras](storage-lost-branch-disrupts-the-cluster.md). After a second power cut, all three sound replicas logged
`diverged`, refused clients and changed their primary. They were back within a second, and no write was lost. But `LedgerlogStateDiverged` tells the operator to suspect their memory and their answers.

**The cause.** `divergence.onBeacon` takes hash samples from any peer, and a sample names only an entry's index. The two returning replicas confirm each other's state at the end of their branch.
A sound replica keeps that sample until it reaches the same index on its own branch, and is then outvoted.

**The fix.** None has been tried. A sample could name its entry's view, so that only the states after one and the same entry are compared.

**The test,** expected to fail, is `TestALostBranchMakesNoSoundReplicaDoubtItsState` in `internal/replica`.
