# With eras, a second cluster on old disks always displaced the real one when they met

**Status: partly fixed.** A second cluster that has begun no era, and has committed more, can still displace a real one that has begun an era.

**How it showed.** An independent review of [eras](storage-lost-branch-disrupts-the-cluster.md) ran five replicas in virtual time. The cluster shrinks to three, and one member and the two former members
[go on from old images](protocol-a-quorum-of-old-disks-forks.md), cut off. No client reaches them. When the network healed, the two sound members set their data aside, and the log lost every write since the images.
Before eras the side with more views won, which is usually the real one. No release had the bug.

**The cause.** The old disks' roll call goes without some listed slots, and so begins an era. That made the real cluster look like a lost branch.

**The fix** uses the difference: the real cluster has a quorum of its own, and a lost branch has none.

- A voter that has committed more than a primary which contradicts it takes that primary for failed. If a quorum of voters does so, they elect a primary in a higher view, and the other side gives way.
- A roll call does not go on while a quorum of disks holds a longer branch of an earlier era, or while a replica with such a branch has a working primary.

Both rules need a fork to apply. The first only begins an election, and the second only prevents a call, so the specification already allows both.

A later rule covers a real cluster that restarts beside a running second one, and so has no voters. If a quorum of its disks hold commits that the other side went on without, they object in their polls.
The other side's primary resigns, and it elects none while the objection lasts. That rule too needs a fork, and only stops a primary.

That left three cases in which the real cluster set its data aside. Three more rules close them, and each applies only after a contradiction or a proof of a fork.

- **Its machines restart one by one.** A replica now gives way only once the answers show that no quorum of its own members can hold its branch. If both branches have the same members, the primary's quorum shows that.
- **It is running, and has committed less.** A voter that would give way to a later era, or to a rival, now gives up its seat instead. It can then object. To let every contradicted voter elect would have the two sides depose each other for ever.
- **It has begun an era since the images,** as any cold start without one machine does. Nobody objected to a rival. Now a quorum of disks does.

A voter at first knew of a rival only from reports, and so only if it had polled. A longer second cluster that elected a primary at once, in the real one's later era, still displaced it.
Now the primary's own entries count too, if they are of an era that the voter's log has skipped. `TestASecondClusterThatElectsAtOnceDoesNotDisplaceItsRival` failed before.

**The tests** are in `internal/replica/second_cluster_test.go` and `running_clusters_test.go`.

**The cost.** If the two sides meet after a power cut that hit both, or only the real one, neither serves until an operator [stops one of them](../../docs/runbooks.md#a-replica-has-set-its-data-aside). Status says so.
With no power cut at all, [a running real cluster can stall too](stall-second-cluster-halts-the-real-one.md), where it used to go on. That happens if it has committed less, if both sides have begun eras since the fork,
or if the second cluster's voters are polling as the two meet. An independent check saw the last in five runs of five.
A cluster that was rightly resumed stops in the same way, if a quorum of the lost branch's members return together. `Poll` gains a field, which an earlier build ignores.

A replica of a lost branch that had other members than the cluster now waits, with its data, until too few of its own members are silent to make a quorum. If they never answer, an operator must empty it.
A contradicted voter gives way four election timeouts later than before. The second cluster serves until a quorum objects: that is [the open bug](protocol-a-quorum-of-old-disks-forks.md).

**What remains.** If both sides are running, the longer has begun no era, and the shorter side's voters do not poll, the shorter side sets its data aside. That is right for the usual second cluster.
It is wrong if the real cluster has been resumed, and the longer side was restored from copies of every machine. [No replica can tell the two apart.](stall-second-cluster-halts-the-real-one.md)
`TestALongerCopyDoesNotDisplaceAResumedClusterThatHasAPrimary` shows it, and is expected to fail. It can pass only if `TestASecondClusterDoesNotDisplaceARunningOne` may stall.
A voter that has not polled also misses the proof of a rival if the primary's messages show no entry of a skipped era. No test has produced that case.

**Review.** One poll that objects is enough to halt a primary, but its sender needs reports from a quorum of disks whose commits that primary's log lacks. A second review found no way to get those without a fork.
