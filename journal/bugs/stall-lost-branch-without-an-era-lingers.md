# After every machine was restored from images, a disk with the lost writes can keep replicas from their votes

**Status: open.** No fix was tried.

**How it shows.** An independent review put all five machines back from images, in virtual time, which is far beyond the fault budget. One machine then returned with the disk that it had before. It should set its data aside, and be rebuilt. Two other things can happen.

- **It exits with another error:** `entry 10@v32 does not follow entry 9@v32, which was executed last`. That takes two branches with the same view.
- **It passes its branch on.** A blank replica copies the lost branch from it. Each then sets its data aside in turn, starts empty, and copies that branch from the other. The test restarts them at once, and saw 28 rounds in 30 seconds.

The other three replicas go on taking writes, but none of them may fail. Neither case was run on real processes.

**The cause.** A roll call that hears a disk with history in every slot begins no [era](storage-lost-branch-disrupts-the-cluster.md). So nothing in a report or a checkpoint shows which branch it is from, and a blank replica takes either.
In the first case the replica is outvoted on its state, and repairs that from the cluster's checkpoint. The checkpoint is older than the entries in its memory and of the same view, so it is not seen to contradict them. The replica's own next entry then does not follow it.

**The tests** are `TestAReplicaThatReturnsToARestoredClusterSetsItsDataAside` and `TestTwoReplicasDoNotPassALostBranchBackAndForth`, in `internal/replica/restored_test.go`. Both are expected to fail.

**The way out.** Stop all the replicas that have no vote at the same time, keep their data, and start them empty.

**The cost.** None, since nothing was changed.
