# Under `retain-ids`, a retry was answered as a duplicate, and then ran again

**Status: partly fixed.** Found by seeds 1000000170 and 1000000882, once [another fix](client-retry-is-answered-from-a-forgotten-record.md) had changed their runs. It needs `retain-ids`, and a write without `after`.

**How it showed.** A replica forwarded a batch twice: after an election in one seed, and after an answer seemed lost in the other. The first attempt found an old receipt, which the client got.
The id was then forgotten, and the second attempt ran it anew. Such a retry may pay again, but its client was told that it had not.

**Cause.** A gateway drops an earlier attempt's answer if a later attempt may overturn it. It judged that by the batch's bound, so a batch with no bound was never protected.

**Fix.** While `retain-ids` is set, only the latest attempt answers a batch that has no bound.

**What remains.** The replica goes by the settings that it has executed. So the case is still possible at the moment when `set retain-ids` first drops receipts.

**An attempt that is not kept.** Whatever the settings, the gateway also dropped an earlier attempt's answer if that held a duplicate or a conflict, and the batch had no bound. That is one more condition in `mayBeForgotten`.
The marked test and the gateway's other tests passed, and so did 100 seeds. But it changed the run of one of those seeds, so it delays resent retries under the default settings too.
The sweeps of grey faults are sensitive to that timing, and were not run with it. **The next step** is to run them, and to keep the change if they pass.

**Tests.** `TestOnlyTheLatestAttemptAnswersAWriteWithNoBoundIfIDsAreForgotten`, in `internal/gateway`, fails without the fix. `TestAnEarlierAttemptHidesNoPaymentJustAfterRetainIDsIsSet` is expected to fail.

**Cost.** Under `retain-ids`, a resent write without `after` waits for its latest attempt.
