# With eras, a second cluster on old disks always displaced the real one when they met

**Status: fixed.**

**How it showed.** An independent review of [eras](storage-lost-branch-disrupts-the-cluster.md) ran five replicas in virtual time. The cluster shrinks to three, and one member and the two former members
[go on from old images](protocol-a-quorum-of-old-disks-forks.md), cut off. No client reaches them. When the network healed, the two sound members set their data aside, and the log lost every write since the images.
Before eras the side with more views won, which is usually the real one. No release had the bug.

**The cause.** The old disks' roll call goes without some listed slots, and so begins an era. That made the real cluster look like a lost branch.

**The fix** uses the difference: the real cluster has a quorum of its own, and a lost branch has none.

- A voter that has committed more than a primary which contradicts it takes that primary for failed. If a quorum of voters does so, they elect a primary in a higher view, and the other side gives way.
- A roll call does not go on while a quorum of disks holds a longer branch of an earlier era, or while a replica with such a branch has a working primary.

Both rules need a fork to apply. The first only begins an election, and the second only prevents a call, so the specification already allows both.

**The tests** are in `internal/replica/second_cluster_test.go`.

**The cost.** If the two sides meet after a power cut that hit both, neither starts until an operator [stops one of them](../../docs/runbooks.md#a-replica-has-set-its-data-aside), and status does not say why.
Before eras, the real cluster started by itself if it had had more views. If the second cluster has committed more entries than the real one, it wins.
The real cluster still loses if it restarts beside a running second cluster, as it did before eras: that is part of [the open bug](protocol-a-quorum-of-old-disks-forks.md).
