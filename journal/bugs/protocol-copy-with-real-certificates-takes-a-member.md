# A blank or outdated replica joined a test copy that had the real certificates

**Status: partly fixed.**

**Found by** [the outside checker and the model](../no-replica-changes-branch.md). A review of the defaults showed that the guard was off.

**How it showed.** A wiped or restored member that reached only the copy joined it, and acknowledged writes there.

**Cause.** Only a watermark tells such a member of a commit that the copy lacks, and `start` kept none unless asked.

**Fix.** [Every replica keeps a watermark.](../a-watermark-by-default.md)

**Test.** `TestAWatermarkThatCannotVouchKeepsAMemberFromACopy` in `internal/replica`, and `default-watermark.txtar` in `cmd/ledgerlog`.

**Cost.** A wiped replica of a branch that was really lost waits until its watermark is moved aside.

**What remains.**

- A member that has lost its watermark too holds exactly what a wiped member of the copy holds, and that one must rejoin by itself. `TestAMemberThatHasLostItsWatermarkTooJoinsNoCopy` is expected to fail.
- A member that reaches only a copy which has removed its slot exits, with its data intact. `TestARemovalInACopyStopsNoRealMember` is expected to fail. Naming the removal's generation would not be enough:
  a replica that was really removed while it missed a cold start does not know that generation either. The refusal in the handshake would have to carry the whole list. That has not been built.
- A copy that was upgraded from version 4 can halt the real cluster. [No rule closes that](../no-replica-changes-branch.md#what-no-rule-can-close). `TestARehearsedUpgradeDoesNotHaltTheRealCluster` is expected to fail.
