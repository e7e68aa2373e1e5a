# With eras, a second cluster on old disks always displaced the real one when they met

**Status: partly fixed.** A real cluster with a quorum now keeps its data once a fork is proven. But copies of all the machines can still replace its writes, if nothing proves the fork.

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

That left two cases in which longer copies of every machine displaced a running cluster. Both tests had been expected to fail, and now pass with the same events and assertions.

- **Neither side has begun an era since the fork.** An objection needed the start of an era as its proof. Now a primary that has outlasted a contradiction is proof too (`lacksCommitsOf` in `internal/vsr/lineage.go`).
  Where a replica would have set its data aside, it stays while a quorum of its members may not have joined that primary, and objects once such a quorum has answered. If both sides have the same members, the primary's own quorum rules that out.
  The test is `TestALongerCopyDoesNotDisplaceAClusterThatHasNeverRestarted`. `TestALongerCopyDoesNotDisplaceAClusterThatWasResumedBeforeTheCopies` and `TestAnOperatorChoosesBetweenAClusterAndItsCopiesThatBeganNoEra` failed before too.
- **The real cluster has been idle since its resume.** Its voters look like those of an idle second cluster, which must give way. The difference is whether the primary holds their writes from before the era.
  So such a voter now fetches one entry from the primary, with a rebuild's usual request: the entry after its own writes. It gives way at once only if that entry's parent is in its log (`Compare` in `internal/vsr/fork.go`). Otherwise it gives up its seat.
  The test is `TestALongerCopyDoesNotDisplaceAClusterThatHasBeenIdleSinceItsResume`. A first attempt asked with `Poll.CopyAfter`, and halted the real cluster in `TestASecondClusterDoesNotDisplaceARunningOne`: that poll is answered only from memory.

A cluster then met its copies in 128 more combinations of eras, lengths, restarts and distances. No replica set its data aside, and the runbook ended each stall.

**The tests** are in `internal/replica/second_cluster_test.go` and `running_clusters_test.go`.

**The cost.** If the two sides meet after a power cut that hit both, or only the real one, neither serves until an operator [stops one of them](../../docs/runbooks.md#a-replica-has-set-its-data-aside). Status says so.
With no power cut at all, [a running real cluster can stall too](stall-second-cluster-halts-the-real-one.md), where it used to go on. That happens if it has committed less, if both sides have begun eras since the fork,
or if the second cluster's voters are polling as the two meet. An independent check saw the last in five runs of five.
It also happens if the second cluster has taken a write, or its voters cannot rule that out from the entries in memory. So the stall is the usual outcome: 2 of those 256 meetings go on, and 24 did before.
A cluster that was rightly resumed stops in the same way, if a quorum of the lost branch's members return together. `Poll` gains a field, which an earlier build ignores.

A replica of a lost branch that had other members than the cluster now waits, with its data, until too few of its own members are silent to make a quorum. If they never answer, an operator must empty it.
A contradicted voter gives way four election timeouts later than before, now also in a log without eras. The second cluster serves until a quorum objects: that is [the open bug](protocol-a-quorum-of-old-disks-forks.md).

The last two rules change no message or format, but add stalls. Two sides without an era between them now both stop, even if the real one is the longer. An idle second cluster halts the real one if the real primary has trimmed the entry that is asked for.
Without an era the proof is only in memory. So if all the objecting replicas restart, the other side serves again for a few seconds. And a replica that arrives during the stall may not name the two branches in its status, although the others do.

**What remains** is a fork that nothing proves. `TestALongerCopyDoesNotReplaceTheOnlyWriteOfAClusterThatHasLostPower` shows one, and is expected to fail. The real cluster takes one write after the copies are made, and loses power before a later entry records the commit.
The copies' primary then replaces that entry, and with no era no file lists it. Each replica has the same disk, and gets the same `Prepare`, as a follower whose last entry never committed, which must drop that entry after any ordinary election.
So no replica can tell by itself. A count of the entry's holders before every such drop might, but would change the common path. That fix is untried.

`TestALongerCopyDoesNotReplaceWritesThatItsRetentionHasPassed` shows another, and is expected to fail too. The copies have begun no era, and have trimmed and expired everything through the real cluster's last record.
The real replicas then install the copies' checkpoint, as one that has been away for long must. They lose every write since the copies were made, report nothing, and keep no list of it.
One replica has nothing to compare. But a quorum that still has its seats and its own primary could know that no other primary can have gone on without it. So a fix may exist, and is untried.
A side that has lost its quorum of disks still gives way, as a lost branch must.

**Review.** One poll that objects is enough to halt a primary, but its sender needs reports from a quorum of disks whose commits that primary's log lacks. A second review found no way to get those without a fork.
A third tried to reach `mayLoseWrites` without a second cluster, in 192 returns of one or two machines after a resume, half of them from a lost branch. None did, and the cluster went on in each.

A fourth review attacked the last two rules with 240 returns of one or two machines from a lost branch, beside peers that restart, lag, fail or start from old images. It compared each with the code before the rules.
It found a false objection. A replica whose lost branch had three members counted a failed primary as a holder, by a report from before the election, and halted a sound quorum for three seconds.
Without an era, only reports from the last four election timeouts now count (`reportedInThisView`). `TestAReturningReplicaDoesNotTakeAFailedPrimaryForAHolderOfItsBranch` failed before.
The other seven differences are a cost. All the machines had been restored from images, and a quorum of the lost branch's three members then held that branch again, in two cases because an old image had copied it from the one returning machine.
The cluster now stops until an operator chooses, as it already did after a resume. A member that reaches the returning replica but not the primary counts as a holder too, for as long as that lasts; that was not tested.
The review also found [an older bug](stall-lost-branch-without-an-era-lingers.md).

A fifth review found that `reportedInThisView` reopens no loss. The rule limits only the objection, and a replica keeps its data whether a holder's report is old or missing. The 256 and the 128 combinations above ended as before.
In 132 more meetings, with round trips of up to 800 ms and up to 60% of the frames or 90% of the reports lost, no replica gave up its data, with the rule or without it.
The rule has a cost in three of them, on slow links that lost 90% of the reports: the objection lapsed, and the copies served for up to a quarter of the time. With 60% of all frames lost they serve for up to nine tenths of it, with or without the rule.
