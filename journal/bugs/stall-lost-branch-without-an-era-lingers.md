# After every machine was restored from images, a disk with the lost writes can keep replicas from their votes

**Status: open.** No fix was tried.

**How it shows.** An independent review put all five machines back from images, in virtual time, which is far beyond the fault budget. One machine then returned with the disk that it had before. It should set its data aside, and be rebuilt. Two other things can happen.

- **It exits with another error:** `entry 10@v32 does not follow entry 9@v32, which was executed last`. That takes two branches with the same view.
  When its service manager restarts it, it joins the cluster and votes. **Its log no longer holds the lost writes,** which may have been their only copy. It sets nothing aside, and its errors blame the machine's memory.
- **It passes its branch on.** A blank replica copies the lost branch from it. Each then sets its data aside in turn, starts empty, and copies that branch from the other. The test restarts them at once, and saw 28 rounds in 30 seconds.

The other three replicas go on taking writes, but none of them may fail. Neither case was run on real processes.

**The cause.** A roll call that hears a disk with history in every slot begins no [era](storage-lost-branch-disrupts-the-cluster.md). So nothing in a report or a checkpoint shows which branch it is from, and a blank replica takes either.
In the first case the replica is outvoted on its state, and repairs that from the cluster's checkpoint. The checkpoint is older than the entries in its memory and of the same view, so it is not seen to contradict them. The replica's own next entry then does not follow it, and the next start drops that entry and all later ones.

**The tests** are `TestAReplicaThatReturnsToARestoredClusterSetsItsDataAside`, `TestAReplicaThatReturnsToARestoredClusterReportsTheLostWrites` and `TestTwoReplicasDoNotPassALostBranchBackAndForth`, in `internal/replica/restored_test.go`. All are expected to fail.

**The way out.** Move a newer disk's data away before its replica starts. If that is too late, check that the cluster takes writes. Then stop all the replicas that have no vote at the same time, keep their data, and start them empty.
Never do so while there is no primary, since sound replicas have no vote after a restart either. [The runbook](../../docs/runbooks.md#a-replica-has-set-its-data-aside) has these steps.

**Review.** A second review tried those steps in virtual time. They brought back all five votes in both cases, also with watermarks, kept or not: `TestAnOperatorEndsTheLostBranchOfARestoredCluster` shows the second case.
But they come too late to save the lost writes in the first case, which the review added above. It also saw a returning replica wait without a vote or a notice until the cluster's log was as long as its own. That replica then set its data aside.

**The cost.** None, since nothing was changed.
