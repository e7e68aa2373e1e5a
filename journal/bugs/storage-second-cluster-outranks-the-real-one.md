# With eras, a second cluster on old disks always displaced the real one when they met

**Status: partly fixed.** Copies of all the machines that have committed more can still displace a real cluster, unless it has taken a write in an era of its own.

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

An independent review then closed two more cases, by one rule (`mayLoseWrites` in `internal/vsr/fork.go`). A voter that may hold writes of an era of its own gives up its seat, and not its data.

- **The mirror.** The real cluster has been resumed, and the longer side was restored from copies of every machine. No replica can tell which side is real, but a voter can tell that its own side has served clients.
  `TestALongerCopyDoesNotDisplaceAResumedClusterThatHasAPrimary` had been expected to fail, and passes as it stood. `TestALongerCopyDoesNotDisplaceAResumedClusterThatHasRestartedSinceItsLastWrite` failed before too.
- **A fork that only a pull shows.** If the second cluster's primary holds none of the older entries in memory, its stream shows no skipped era. The real cluster set its data aside in 3 of 12 timings.
  Such evidence now always counts. `TestASecondClusterDoesNotDisplaceARivalThatLearnsOfTheForkFromAPull` failed before.

The review also joined the two sides in 256 combinations of eras, writes and distances. Before the rule 12 of them set acknowledged writes aside, and now none does.

**The tests** are in `internal/replica/second_cluster_test.go` and `running_clusters_test.go`.

**The cost.** If the two sides meet after a power cut that hit both, or only the real one, neither serves until an operator [stops one of them](../../docs/runbooks.md#a-replica-has-set-its-data-aside). Status says so.
With no power cut at all, [a running real cluster can stall too](stall-second-cluster-halts-the-real-one.md), where it used to go on. That happens if it has committed less, if both sides have begun eras since the fork,
or if the second cluster's voters are polling as the two meet. An independent check saw the last in five runs of five.
It also happens if the second cluster has taken a write, or its voters cannot rule that out from the entries in memory. So the stall is the usual outcome: 2 of those 256 meetings go on, and 24 did before.
A cluster that was rightly resumed stops in the same way, if a quorum of the lost branch's members return together. `Poll` gains a field, which an earlier build ignores.

A replica of a lost branch that had other members than the cluster now waits, with its data, until too few of its own members are silent to make a quorum. If they never answer, an operator must empty it.
A contradicted voter gives way four election timeouts later than before. The second cluster serves until a quorum objects: that is [the open bug](protocol-a-quorum-of-old-disks-forks.md).

**What remains.** If both sides are running, and the longer was restored from copies of every machine and has begun no era, the real cluster can still set its data aside. Two tests show it, and are expected to fail.

- `TestALongerCopyDoesNotDisplaceAClusterThatHasBeenIdleSinceItsResume`. The real cluster's last write came before its resume. Its voters then hold an era without writes, and see a longer primary that contradicts them.
  So do the second cluster's voters in `TestASecondClusterDoesNotDisplaceARunningOne`, where they must give way. The only difference is whether that primary holds the writes from before the era.
  No message shows that, since the primary streams from the voter's last commit. It would take a search for the last shared entry, or a stall in both tests.
- `TestALongerCopyDoesNotDisplaceAClusterThatHasNeverRestarted`. Neither side has begun an era since the fork. An objection needs the start of an era as its proof, so a voter gains nothing by giving up its seat. No fix was built.

**Review.** One poll that objects is enough to halt a primary, but its sender needs reports from a quorum of disks whose commits that primary's log lacks. A second review found no way to get those without a fork.
A third tried to reach `mayLoseWrites` without a second cluster, in 192 returns of one or two machines after a resume, half of them from a lost branch. None did, and the cluster went on in each.
