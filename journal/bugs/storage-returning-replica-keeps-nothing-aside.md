# A replica that returns with writes which a cold start has lost discards them, if it can't tell that they were lost

**Status: open.**

**How it showed.** It was found by reading, after [the fix](storage-returning-replica-never-recovers.md) that sets such data aside. It needs a cold start that has
[already lost acknowledged writes](../../docs/guarantees.md#a-cold-start-without-every-machine). The returning replica then joins the cluster's log correctly, but
it may delete the only copy of those writes, and nothing reports the loss.

**The cause.** A replica sets its data aside only on proof that a committed entry was replaced. In two cases there is no proof.

- **Its disk does not show that the lost entries had committed.** A commit is recorded only in a later entry, so the last acknowledged entries look uncommitted after a restart.
  The disk and the cluster's log are then exactly as they would be if those entries had never been acknowledged.
- **The cluster's retention has passed their positions.** The checkpoint that it copies has nothing to compare with, so the replica looks like any that was away for long.

**Why it is not fixed.** Setting everything aside on suspicion would turn the harmless twin of each case into a rebuild that needs twice the disk: an unacknowledged entry
after a power cut, and every long absence. Two designs avoid that, and neither has been tried. The replica could copy just the entries that a roll call without it replaces to a file.
And checkpoints could list the points from which short calls went on, which needs a new cluster version.

**The tests,** both expected to fail, are `TestAReplicaStopsBeforeARollCallWithoutItReplacesItsLastWrite` and `TestAnInstallRefusesToReplaceHistoryThatThePeerHasExpired`.

**Until then,** copy the data directory of a replica that a `resume` went without, before starting that replica again.
