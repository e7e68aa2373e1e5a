# A power cut just after `certs unrevoke replica-N` or `member remove` had succeeded stalled the restart

**Status: fixed.**

**How it showed.** An independent check of the operator's tools killed every replica of a quiet cluster within 0.1 s of such a command's success, and started every member again. The cluster stayed down.
After `unrevoke`, the others still refused the replica whose answer the roll call needed. After `remove`, three members awaited the two machines that the operator had just been told to erase. No write was lost.

**The cause.** After a power cut, a replica executes only the entries that a later entry's header, or a checkpoint, shows to be committed. Revocations and removals take effect by execution.
The change was the last entry, and its checkpoint was not yet written. The primary already records the commit of a change of roster for the same reason, but not that of a change of settings.

**The fix.** After a change that adds, moves or removes a replica, or lifts a replica's revocation, the replica that was asked commits an empty write before it answers. That entry's header records the commit
on a quorum of disks. A second copy of the change would have served too, but would begin another checkpoint.

**What that left.** It covered only a command that had succeeded at its first attempt. On real processes with slow disks, all 12 cuts just after a plain success resumed, but 23 of 36 cuts during the command stalled.
A retry that found the change made got no empty write either.

**The second fix** takes the last entry's commit out of the question.

- *A replica that the cluster refuses has no seat.* The primary vacates it two heartbeats after the revocation, and not after a minute of silence (`banList` in `internal/replica/revocations.go`).
  A cold start then does not await that replica, whatever has become of an `unrevoke`. The specification already lets a primary vacate any seat at any time.
- *A removed machine is not awaited once the log marks it as removed,* even by an entry that may never commit (`SetRetired` in `internal/consensus/vsr/trust.go`). That mark is appended only after the removal from the roster has committed.

Two other designs were not built. To admit a certificate by an `unrevoke` that has not committed would undo a revocation that is still in force. To take an entry for committed because four disks hold it would lose a write
if two of them are old images, as the specification's run `any-reporter` shows.

A replica that is revoked, or a machine that is dead, is still awaited like any machine that is down if the power fails before the vacancy's commit or the mark is in the log. The first is [an open bug](stall-power-cut-just-after-a-revocation.md).

**The tests** are `TestAChangeOfPeersIsAnsweredOnlyOnceAQuorumOfDisksShowsItsCommit` and `TestAPowerCutDuringAnUnrevocationDoesNotStallTheRestart` in `internal/replica`, and `TestARestartAwaitsNoMachineThatTheLogsLastEntryRetires` in the simulator.

**The cost.** Such a change takes one more commit. A revoked replica that gets a new certificate within the minute must now ask for its seat again, which it does by itself.
