# A blank or outdated replica joined a test copy that had the real certificates

**Status: partly fixed.** [A copy of a directory now has no history](../a-copy-has-no-history.md), and cannot cause this. What remains needs a disk that has gone back unseen, and is [a stated limit](../../docs/guarantees.md#the-limit).

**Found by** [the outside checker and the model](../no-replica-changes-branch.md). A review of the defaults showed that the guard was off.

**How it showed.** A wiped or restored member that reached only the copy joined it, and acknowledged writes there.

**Cause.** Only a watermark tells such a member of a commit that the copy lacks, and `start` kept none unless asked.

**Fix.** [Every replica keeps a watermark.](../a-watermark-by-default.md)

**Test.** `TestAWatermarkThatCannotVouchKeepsAMemberFromACopy` in `internal/replica`, and `default-watermark.txtar` in `cmd/ledgerlog`.

**Cost.** A wiped replica of a branch that was really lost waits until its watermark is moved aside.

**A copy could also stop a real member,** which exited with its data intact. Three messages did that, and each now counts only from a branch that admits the member's standing and its watermark.

| The copy said | Test in `internal/replica` | Run that fails without the rule |
|---|---|---|
| The slot has been removed | `TestARemovalInACopyStopsNoRealMember` | `meeting-g6-any-removal` |
| Another process holds the slot | `TestACopyDoesNotTellAWipedMemberThatItsSlotIsTaken` | `meeting-g6-any-taken` |
| The build is too old for the cluster version | None of its own: it shares the second row's guard | |

A removal is told in the handshake, so the refusal now ends with the peer's list of generations. Naming one generation is not enough, because a removed replica may have missed that cold start
(`meeting-g6-in-generation`, `TestARemovedReplicaExitsAlthoughItHasMissedAColdStart`). The model also showed that a peer must give no evidence while it is still copying its way into a later generation (`meeting-g6-mid-copy`).
e27a0155 ignores the list, and sends none. So a replica of this build that was removed while it was down exits only once it reaches peers of this build.

**What remains.**

- A member that has lost its watermark too holds exactly what a wiped member of the copy holds, and that one must rejoin by itself. That needs a second cluster that runs on images, as `TestAMemberThatHasLostItsWatermarkTooJoinsImagesButNoCopies` shows. A drill has a cluster name of its own, which the real certificates do not match.
- A copy that was upgraded from version 4 [could halt the real cluster](../no-replica-changes-branch.md#what-no-rule-can-close). No cluster runs at that version any more.

**Still open,** as a consequence of [the second cluster that snapshots can start](protocol-a-quorum-of-old-disks-forks.md), which has the marked test.
