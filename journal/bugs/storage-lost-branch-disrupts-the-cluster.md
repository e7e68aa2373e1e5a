# A replica that returned from a lost branch could undo the writes since the resume, stall a cold start, or mislead a rebuild

**Status: fixed.**

**How it showed.** It was found by reading [the fix for returning replicas](storage-sound-replicas-set-their-data-aside.md), and then shown with five replicas in virtual time. Each case needed a cold start
that had [already lost acknowledged writes](../../docs/guarantees.md#a-cold-start-without-every-machine), and a replica that returned with those writes.

1. After one write and a power cut, four replicas installed the lost branch's checkpoint, which deleted that write.
2. A replica from before the fork copied the lost branch, which so gained a quorum. The two sound replicas set their data aside.
3. The returning replica had the best log and called the roll. Nobody acknowledged its branch, so the cold start stalled.
4. A blank replica copied the lost branch, although there was a primary.
5. If both branches ended in the same view, and the lost one was the longer, the returning replica stayed `recovering`.

**The cause.** Logs are ranked by view and length, and committed entries were taken from any peer. A resume from old images used the lost branch's views again,
so that branch could rank higher, and nothing in a report or a checkpoint told the branches apart. The simulator never lets a cold start lose a write, so it could not show this.

**The fix** is [eras](../eras.md) (`internal/consensus/vsr/era_v4.go`). A roll call that goes without the history of some slot skips far ahead in views. The cluster's branch then always
ranks higher, and the rule that views never fall along a log exposes the other. A commit of the lost branch no longer holds up a cold start. And no replica copies from
a peer whose log ends before the latest era in which a commit is known. This also covers a blank replica that stood in for the absent one.

The first idea was to name the latest short call in polls, inventories and checkpoints. That needs a new cluster version, and a view is already in all three.

The skip has a drawback of its own: a call that never committed outranks the writes that it would have lost. So a log that ends in such a call pulls those writes, if a disk returns with them.

**The tests** are in `internal/replica/fork_test.go`, one for each case above, and four for stand-ins, clocks, repeated resumes and a resume that has not committed.

**The cost.** After such a call, views have 14 digits. `RollCall` and a donor's inventory each gain a field, which an earlier build ignores. No stored format changes, and the specification already allowed any higher view.
A replica that is behind such a call is no donor of entries or checkpoints until it has caught up. A fork that an earlier build made has no era, and gains nothing.

**A later fix.** If the lost branch had begun an era too, [the clocks decided](storage-lost-branch-outranks-a-resume-by-a-slow-clock.md) which era was the later.

**Review.** An independent review found that eras [let a second cluster displace the real one](storage-second-cluster-outranks-the-real-one.md), and mended that.
It also found that a call began no era if the absent slot was a standby, or vacant in the images, so the bug remained for those. Now every slot counts: `TestAColdStartEndsAlthoughTheLostBranchWasInAVacantSlot`.
A machine that was added after the images is still unknown to the call. The review found no harm to a single cluster within the fault budget.
The specification now checks that views never fall along a log, and that cold starts are safe if they ignore commits. Fourteen cold starts under load, with this build beside the last, lost nothing.
