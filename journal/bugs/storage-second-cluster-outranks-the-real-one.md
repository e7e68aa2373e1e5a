# With eras, a second cluster on old disks always displaced the real one when they met

**Status: fixed.** The fix is [generations](../generations.md), from cluster version 5. A replica heeds no peer whose generations lack its latest commit, and needs no proof. All six marked tests pass. A write whose commit no disk shows can still be dropped, and each holder then lists it in a file.
The rest of this page describes version 4, which keeps the bug until its upgrade is finalised.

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

An independent review then closed two more cases, by one rule (`mayLoseWrites` in `internal/consensus/vsr/fork_v4.go`). A voter that may hold writes of an era of its own gives up its seat, and not its data.

- **The mirror.** The real cluster has been resumed, and the longer side was restored from copies of every machine. No replica can tell which side is real, but a voter can tell that its own side has served clients.
  `TestALongerCopyDoesNotDisplaceAResumedClusterThatHasAPrimary` had been expected to fail, and passes as it stood. `TestALongerCopyDoesNotDisplaceAResumedClusterThatHasRestartedSinceItsLastWrite` failed before too.
- **A fork that only a pull shows.** If the second cluster's primary holds none of the older entries in memory, its stream shows no skipped era. The real cluster set its data aside in 3 of 12 timings.
  Such evidence now always counts. `TestASecondClusterDoesNotDisplaceARivalThatLearnsOfTheForkFromAPull` failed before.

The review also joined the two sides in 256 combinations of eras, writes and distances. Before the rule 12 of them set acknowledged writes aside, and now none does.

That left two cases in which longer copies of every machine displaced a running cluster. Both tests had been expected to fail, and now pass with the same events and assertions.

- **Neither side has begun an era since the fork.** An objection needed the start of an era as its proof. Now a primary that has outlasted a contradiction is proof too (`lacksCommitsOf` in `internal/consensus/vsr/rivals_v4.go`).
  Where a replica would have set its data aside, it stays while a quorum of its members may not have joined that primary, and objects once such a quorum has answered. If both sides have the same members, the primary's own quorum rules that out.
  The test is `TestALongerCopyDoesNotDisplaceAClusterThatHasNeverRestarted`. `TestALongerCopyDoesNotDisplaceAClusterThatWasResumedBeforeTheCopies` and `TestAnOperatorChoosesBetweenAClusterAndItsCopiesThatBeganNoEra` failed before too.
- **The real cluster has been idle since its resume.** Its voters look like those of an idle second cluster, which must give way. The difference is whether the primary holds their writes from before the era.
  So such a voter now fetches one entry from the primary, with a rebuild's usual request: the entry after its own writes. It gives way at once only if that entry's parent is in its log (`Compare` in `internal/consensus/vsr/fork_v4.go`). Otherwise it gives up its seat.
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

**Forks that only a quorum proves.** An independent review found two meetings in which no replica's own log contradicts the copies, and the real cluster lost writes without a word.
Both tests had been expected to fail, and now pass with the same events and assertions. The rules are in `internal/consensus/vsr/othermembers_v4.go`, and apply only against a side with other members.

- **The copies have trimmed and expired everything through the real cluster's last record.** The real voters installed the copies' checkpoint, as one that has been away for long must.
  Now a voter that has missed an election, and must pull, first polls its peers. Nothing commits without a quorum of its voters, so if such a quorum still lacks the primary's commit, the log has forked.
  The test is `TestALongerCopyDoesNotReplaceWritesThatItsRetentionHasPassed`.
- **The real cluster took one write after the copies were made, and lost power before a later entry recorded the commit.** The copies' primary replaced that entry, as after any election.
  Now a replica notes, from the reports that it gets anyway, which disks stored that entry in the entry's own view. If a quorum did, every later primary holds the entry, so a commit that replaces it proves a fork.
  The tests are `TestALongerCopyDoesNotReplaceTheOnlyWriteOfAClusterThatHasLostPower` and `TestALongerCopyDoesNotReplaceTheOnlyWriteOfAClusterThatStartsBesideIt`.

Either proof counts as a contradiction, and the replica copies nothing from the other side. So both sides stall with their data, and the runbook ends the stall: see `TestAnOperatorEndsAForkThatOnlyAQuorumProves`.
The rules only delay or refuse, so the specification already allows them. They change no message or format.

They cost a voter that has missed an election one round trip before it pulls. A replica that has missed a change of members waits up to two election timeouts, if its silent former members could complete a proof.
Two running sides now stall even if the real one has taken no write since the copies. At first [a replaced machine could complete a false proof](stall-false-proof-of-a-fork.md).
A replica whose fellow holders of an unacknowledged write have since forgotten it could set its data aside for nothing. That was not reproduced.

The sides then met in 132 combinations of retention, eras, load, restarts and distances. The real cluster kept its write in 72, and the other 60 are the cases below.
Without a fork, absent voters, deposed primaries and old images returned in 168 combinations, with and without a change of members, a resume and retention. None saw a fork, and all voted again within 1.3 s.
`TestFormerMembersRejoinAClusterThatHasGoneOnWithoutThem` keeps 20 such cases. In 3,000 seeds of the simulator none failed, and neither proof was reached.

**Three ways around those proofs.** An independent check of that fix found the first two on real processes, in four runs of four each. Our tests had let the copies keep either all their entries or no records, and had healed every link at once.

- **The copies' log came as a checkpoint.** The proof from a stored write guarded every way to take entries, but not an install. So the write was lost once the copies had trimmed their log, with no retention at all.
  Now the install seeks such a write among the checkpoint's records (`QuorumWrites` in `internal/consensus/vsr/othermembers_v4.go`, `checkRecordedBy` in `internal/execution/statemachine/replaced.go`), and first waits for the replica to replay its own log.
  An entry of nothing but repeats makes no record, and is not sought. The test is `TestACheckpointOfALongerCopyDoesNotReplaceTheOnlyWriteOfAClusterThatHasLostPower`.
  `TestAFormerMemberInstallsACheckpointThatFollowsAWriteOfAQuorum` takes the same path without a fork.
- **One real voter met the copies three seconds before the others.** It proved the fork and gave up its seat, so the others found no quorum of voters to ask.
  One attempt had a report carry its sender's proof, for replicas with the same members to take over. That kept the write, but was undone, because [a false proof spread too, and halted a sound cluster](stall-false-proof-of-a-fork.md).
  `TestALongerCopyDoesNotReplaceTheWritesOfAClusterThatItMeetsOneVoterFirst` is expected to fail.
- **The real replicas restarted during the stall,** and forgot their proofs. Now the proof is part of the hard state (`ForkedIn`). The test is `TestTheProofOfAQuorumOutlastsRestarts`.

The log's control file uses eight bytes that were zero. An earlier build stores those bytes as zero. The new rules too only delay or refuse.
A restart no longer clears a proof, which lapses only once the replica's branch commits in a later view. So a replica that has a proof, and then misses both the end of the stall and a change of members, sets its data aside for nothing.
That was not reproduced.

**What remains** is a fork whose replicas see exactly what they could see without one. A rule that kept their writes would stall a sound cluster, or keep a sound replica from its vote for good.

- **The real cluster has restarted before the two sides meet, and the copies' retention has passed it.** One restart is enough if it leaves no quorum of voters. The three disks look like two former members and one old image, of a cluster that has shrunk and has had only one fault since.
  That cluster must go on, and the image must install its checkpoint. `TestALongerCopyDoesNotReplaceWritesThatItsRetentionHasPassedAfterAPowerCut` is expected to fail.
- **The real cluster's quorum does not come within reach in two election timeouts.** The first replica looks like a deposed primary, or a voter that was away, whose former members have been removed and will never answer.
  It joins the copies, and the rest are then no quorum. `TestALongerCopyDoesNotReplaceTheOnlyWriteOfAClusterThatStartsSlowlyBesideIt` is expected to fail.

Other gaps remain too, which a rule could close.
If the copies have restarted, and their retention has passed the real cluster, their roll call can take the real voters' seats before any survey begins. That was seen in one of four runs on real processes.
`TestARollCallOfALongerCopyDoesNotReplaceWritesThatItsRetentionHasPassed` is expected to fail. One attempt had a voter survey its peers before it answered a caller that had committed in a later view.
It failed that test. The real voters were electing meanwhile, which ended the survey, and put their logs in a later view than the caller's commit. A survey by index that outlasts an election was not tried.
A real replica on an earlier build makes no proof. It joins the copies, and the rest may then be no quorum.
So does a voter whose log is shorter than those of the peers that its survey needs, as is usual under load: their further entries might have unseated a voter. `TestALongerCopyDoesNotReplaceTheWritesOfAClusterWhoseLogsDifferInLength` is expected to fail.
A replica that cannot execute or search its own log, because of damage or a full disk, cannot tell which entries make records. It installs the checkpoint.
What a replica knows of its fellow holders is only in memory until it has a proof. So a write that no disk shows as committed is still lost if its holders restart after they have entered the copies' view, and before any has a proof.
That window lasts as long as the copy of a checkpoint. `TestALongerCopyDoesNotReplaceTheOnlyWriteOfAClusterThatLosesPowerAgainAsTheyMeet` is expected to fail. Stop one side before you restart anything.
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
