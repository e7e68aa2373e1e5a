# Under `retain-ids`, a retry was answered as a duplicate, and then ran again

**Status: partly fixed.** Found by seeds 1000000170 and 1000000882, once [another fix](client-retry-is-answered-from-a-forgotten-record.md) had changed their runs. It needs `retain-ids`, and a write without `after`.

**How it showed.** A replica forwarded a batch twice: after an election in one seed, and after an answer seemed lost in the other. The first attempt found an old receipt, which the client got.
The id was then forgotten, and the second attempt ran it anew. Such a retry may pay again, but its client was told that it had not.

**Cause.** A gateway drops an earlier attempt's answer if a later attempt may overturn it. It judged that by the batch's bound, so a batch with no bound was never protected.

**Fix.** While `retain-ids` is set, only the latest attempt answers a batch that has no bound.

**What remains.** The replica goes by the settings that it has executed. So the case is still possible at the moment when `set retain-ids` first drops receipts.
Applying the rule always would close that gap. It was not tried, because it would delay resent writes in every cluster.

**Tests.** `TestOnlyTheLatestAttemptAnswersAWriteWithNoBoundIfIDsAreForgotten`, in `internal/gateway`, fails without the fix. `TestAnEarlierAttemptHidesNoPaymentJustAfterRetainIDsIsSet` is expected to fail.

**Cost.** Under `retain-ids`, a resent write without `after` waits for its latest attempt.
