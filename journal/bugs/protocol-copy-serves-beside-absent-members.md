# A copy of the cluster goes on taking payments after it meets real members that hear no primary

**Status: partly fixed.** [A copy of a directory now has no history](../a-copy-has-no-history.md), and cannot cause this. What remains needs a disk that has gone back unseen, and is [a stated limit](../../docs/guarantees.md#the-limit). A review of the tests found that the outside checker no longer asked about this case.

**How it showed.** Two members are cut off, and a copy of the cluster starts from snapshots of the other three, with the real certificates. The two then reach only the copy.
They refuse to serve, and report two branches. But the copy goes on, and so do the three real members. Seed 8101 failed `both-serve` in this way.

**Cause.** The copy gets just the messages that a cluster gets after a `resume`, when the holders of the lost writes return. That cluster must go on.

**What was tried.** A copy already stops if such a member [reports that it hears a primary](../no-replica-changes-branch.md#the-copy-must-still-stop). Here neither member hears one.
Stopping without that report would let any replica of a lost branch halt a cluster that has resumed.

The specification has both choices, and each fails in nine steps. As built, a copy goes on beside the real cluster although it hears such a member (`meeting-g4-beside-strays`).
If it stops for the member, one replica of a lost branch halts the only side that has voters (`meeting-g4-stops-for-strays`).

No report can tell the two apart. The members know nothing of what happened after they were cut off, so they send the same bytes whether the other three run on, or were destroyed and restored.

**Test.** `TestImagesButNoCopiesServeBesideMembersThatHearNoPrimary` checks both sides.

**Cost.** None of its own.

**Still open,** as a consequence of [the second cluster that snapshots can start](protocol-a-quorum-of-old-disks-forks.md), which has the marked test.
