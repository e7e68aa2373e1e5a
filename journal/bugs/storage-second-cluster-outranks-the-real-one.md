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

A later rule covers a real cluster that restarts beside a running second one, and so has no voters. If a quorum of its disks hold commits that the other side went on without, they object in their polls.
The other side's primary resigns, and it elects none while the objection lasts. That rule too needs a fork, and only stops a primary.

**The tests** are in `internal/replica/second_cluster_test.go`.

**The cost.** If the two sides meet after a power cut that hit both, or only the real one, neither serves until an operator [stops one of them](../../docs/runbooks.md#a-replica-has-set-its-data-aside). Status says so.
A cluster that was rightly resumed stops in the same way, if a quorum of the lost branch's members return together. `Poll` gains a field, which an earlier build ignores.

The real cluster still loses if it is running and has committed fewer entries than the second, or if its machines restart one by one beside the second. Its replicas then set their data aside.
That is part of [the open bug](protocol-a-quorum-of-old-disks-forks.md).

**Review.** One poll that objects is enough to halt a primary, but its sender needs reports from a quorum of disks whose commits that primary's log lacks. A second review found no way to get those without a fork.
