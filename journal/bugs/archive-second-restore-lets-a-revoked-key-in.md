# A second restore let a revoked certificate move money again

**Status: fixed.**

**Found by** an independent check of the archive.

**How it showed.** Log A was restored as B, in which a leaked key was revoked and backed up. That restore had not gone back far enough, so A was restored again. The key worked, and the plan named neither B nor its payments.

**Cause.** A restore took "the latest" revocations, members and addresses from the chosen log alone.

**Fix.** It now reads [every related log in the bucket](../restore-to-a-point.md#the-present). The plan names each log that ran later, with its payments, and `--export` lists those payments with the log's id.

The same mistake had a second case. A snapshot is written after its segments, and after any backlog. So a cluster that was lost in between was restored with payments, but without the revocations that preceded them. A batch now writes any new revocations first.

The first version of this fix chose between two tokens by time alone. A test with a successor whose clocks were behind then let a key in that had been revoked twice. Now a token that any log has replaced loses.

**Test.** `TestASecondRestoreTakesThePresentFromTheLaterLogAndNamesItsPayments`, `TestASuccessorsRevocationCountsEvenIfItsClocksAreBehind`, `TestARenewedRevocationWinsWhateverTheClocksSay`, `TestAnUnfinishedBatchIsNotRestoredWithoutItsRevocations`, `TestAnotherBranchNeitherRevivesNorLiftsARevocation` and `TestABacklogIsNotRestoredWithoutItsRevocations`.

**Cost.** A name that only another log has unrevoked is revoked again.
