# A second cluster on old disks can halt the running real one until an operator chooses

**Status: fixed.** The fix is [generations](../generations.md), from cluster version 5. The side that left the common generation first stops, and an idle side stops for one that has taken writes. `TestARunningClusterGoesOnBesideASecondOneThatIsElecting` passes. Both still stop if they restarted from the same entry and both have taken writes, as the mirror below demands.
The rest of this page describes version 4, which keeps the bug until its upgrade is finalised.

**How it shows.** It takes [a second cluster](protocol-a-quorum-of-old-disks-forks.md) first. In `blackbox/run -every -seed 9110 -only images-before-shrink` both clusters are running when the network heals.
The real one has committed more, and wins the election. Under two seconds later its primary resigns, and no replica takes writes. An independent check saw that in five runs of five,
and in none of four before [voters gave up their seats to object](storage-second-cluster-outranks-the-real-one.md). No data is set aside.

**The cause.** The real cluster elects its primary in the second one's era, so the two logs begin that era with different entries, and are rivals.
A voter of the second cluster that polls at that moment learns so. It gives up its seat instead of its data, and a quorum of such replicas object. So does a voter whose side may have served clients. Only the voters of an idle second cluster that do not poll give way, and the real cluster then goes on.

**Why no rule can choose.** The two sides differ: one is longer, and only the other has begun an era by a roll call. But either can be the real one.

| | Slots 0 and 1: longer, shrunk to three members | Slots 2 to 4: shorter, went on without 0 and 1 |
|---|---|---|
| The usual history | the real cluster | old images, started behind a partition |
| Its mirror | copies of all five machines, which were started together, shrunk and used | the real cluster, resumed after a power cut without two machines |

If clients have reached both sides, every replica has the same disk and gets the same messages in both. The tests build the two from the same events, and add a write in the mirror. So a rule that lets slots 0 and 1 go on in the first history does so in the mirror,
and there they serve a log that lacks acknowledged writes. The mirror is far less likely, but that is a guess. And in the check's run clients had receipts from both sides, so either choice drops some.

**What was considered.** A voter could give way to a rival whose only era since the fork is the voter's own. That fails in the mirror, and when two resumes have chosen the same era.
Or the voter could keep its data without objecting. In the mirror the copies would then take writes in the real cluster's place.

**The tests** are in `internal/replica/running_clusters_test.go`. `TestARunningClusterGoesOnBesideASecondOneThatIsElecting` shows the stall, and is expected to fail.
`TestALongerCopyDoesNotDisplaceAResumedClusterThatIsElecting` is its mirror, and passes because of the stall.
With voters that ignore a rival in reports, the first test passed and the second failed.

**The way out.** Every replica's status says that `the replicas hold two branches of the log`. Follow [the runbook](../../docs/runbooks.md#a-replica-has-set-its-data-aside).
`TestAnOperatorChoosesBetweenTwoRunningClusters` does so for each side, until all five replicas hold the chosen branch.

**The cost.** No writes until an operator stops one side.
