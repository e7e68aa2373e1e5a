# A lost branch that had a resume of its own outranked the cluster's, if the clocks were set back between the two

**Status: fixed.**

**How it showed.** It remained from [the fix for lost branches](storage-lost-branch-disrupts-the-cluster.md), and needed all of these:

- a cold start that has [already lost acknowledged writes](../../docs/guarantees.md#a-cold-start-without-every-machine);
- among the lost entries, an earlier roll call that also went without some disk;
- a clock that showed a later time at that earlier call than at the later one, or one that was far ahead at a call before the fork, since eras then count on from there;
- a replica that returns with the lost entries.

The five cases on that page could then happen as before, including the loss of a write since the resume.

**The cause.** Neither call knew of the other, so only the clocks ordered their [eras](../eras.md).

**The fix** is in `internal/consensus/vsr/rivals_v4.go`. The stored starts of eras prove such a fork, even between trimmed logs: one log has an era that the other has skipped, or has begun with another entry.
Between such rivals the numbers of the eras now decide nothing.

- No replica copies from a rival. A replica that is blank, or from before the fork, copies from neither side until it has a primary.
- A roll call takes a rival's disk for a blank one, and goes on only if a quorum of the members hold the caller's branch. The rival then sets its data aside.
- Otherwise the cluster stalls, and status says what to do. So it does if a branch has had many eras, and its list has a gap.

This page used to argue that the two branches are symmetrical, since the same disks could come from the opposite order of calls. But in that history a quorum of disks has gone back
once more, after the last resume. So the quorum is right whenever at most two disks have forgotten since.

Two calls from one image can choose the same era. So each start now includes three bytes of the hash of the era's first entry, and a checksum.

**The tests** are `TestTheLatestResumeOutranksThoseOfTheLostBranchWhateverTheClocksSay` and those in `internal/replica/rival_test.go`. The specification stops at the first lost write, so it cannot express these rules.
The simulator never lets a cold start lose a write, and so shows only that they do no harm before that.

**The cost.** Rival branches without a quorum now await an operator even if the clocks were right. If no list covers its era, a replica that has missed more than eight eras copies nothing until some peer votes, or until the answers show that no quorum holds its own era.
The lists at first held only eight eras, which [could stall a cold start](stall-a-quorum-that-missed-many-eras-looks-like-a-rival.md).
Every report carries the starts, at about 30 bytes an era. The hard state uses 32 more bytes that were zero. Earlier builds ignore both.

**What the rules cannot do.** They judge only the replicas that answer. A quorum of disks that are all on the lost branch, or from before the fork, can go on before it hears the others. Those are [old machines](protocol-a-quorum-of-old-disks-forks.md).

**Review.** An independent review found two ways in which these rules harmed a cluster that had never forked, and two gaps after a fork. It fixed all four.

- After two wipes, a cold start stalled for ever if its third disk had missed more than eight eras and needed a checkpoint. Status blamed a fork (`TestAColdStartUsesTheDiskOfAReplicaThatHasMissedManyResumes`).
- One flipped bit in a stored start made a replica the rival of every peer. When it next had to catch up, it set its data aside and reported lost writes (`TestAFlippedBitInTheStartOfAnEraMakesNoRival`).
- A blank replica installed a rival's checkpoint, if the copy had begun before that rival's first report (`TestABlankReplicaGivesUpACheckpointOnceItsDonorProvesToBeARival`).
- A rival's watermark beside an emptied disk stalls a cold start. That is right, since it proves that writes are missing, but status said that the cluster was restarting (`TestStatusNamesAWatermarkThatKeepsTheClusterFromRestarting`).

The command's script `rivals` now plays two rivals and the runbook's advice on real processes.
