# A power cut just after `certs unrevoke replica-N` or `member remove` had succeeded stalled the restart

**Status: partly fixed.**

**How it showed.** An independent tester of the operator's tools killed every replica of a quiet cluster within 0.1 s of such a command's success, and started every member again. The cluster stayed down.
After `unrevoke`, the others still refused the replica whose answer the roll call needed. After `remove`, three members awaited the two machines that the operator had just been told to erase. No write was lost.

**The cause.** After a power cut, a replica executes only the entries that a later entry's header, or a checkpoint, shows to be committed. Revocations and removals take effect by execution.
The change was the last entry, and its checkpoint was not yet written. The primary already records the commit of a change of roster for the same reason, but not that of a change of settings.

**The fix.** After a change that adds, moves or removes a replica, or lifts a replica's revocation, the replica that was asked commits an empty write before it answers. That entry's header records the commit
on a quorum of disks. A second copy of the change would have served too, but would begin another checkpoint.

**What is left.** The fix covers a command that has succeeded at its first attempt. A retry that finds the change made gets no empty write. If the power fails while the command runs, or the empty write fails too, as it does on full disks, the window lasts until the checkpoint is written.
A restart may then need `ledgerlog resume`, with the refused replica stopped. To close that window, replicas would have to admit a revoked certificate, or overlook a silent machine, by an entry that may never commit.

**Review.** A second tester found that retry, on real processes with slow disks; it has no test of its own. All 12 cuts just after a plain success resumed. Of 36 cuts during the command, 23 stalled, and `resume` ended each stall.

**The test** is `TestAChangeOfPeersIsAnsweredOnlyOnceAQuorumOfDisksShowsItsCommit` in `internal/replica`. `TestAPowerCutDuringAnUnrevocationDoesNotStallTheRestart` shows what is left, and is expected to fail.

**The cost.** Such a change takes one more commit. Every release accepts an empty write, so the protocol is unchanged.
