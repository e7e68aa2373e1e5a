# Under `retain-ids`, a retry was answered as a duplicate, and then ran again

**Status: fixed.** Found by seeds 1000000170 and 1000000882, once [another fix](client-retry-is-answered-from-a-forgotten-record.md) had changed their runs. It needs `retain-ids`, and a write without `after`.

**How it showed.** A replica forwarded a batch twice: after an election in one seed, and after an answer seemed lost in the other. The first attempt found an old receipt, which the client got.
The id was then forgotten, and the second attempt ran it anew. Such a retry may pay again, but its client was told that it had not.

**Cause.** A gateway drops an earlier attempt's answer if a later attempt may overturn it. It judged that by the batch's bound, so a batch with no bound was never protected.

**Fix.** While `retain-ids` is set, only the latest attempt answers a batch that has no bound.
A replica goes by the settings that it has executed, so that left the moment when `set retain-ids` first drops receipts. Whatever the settings, an earlier attempt's answer to such a batch is now also dropped if it names an old receipt: a duplicate or a conflict.
That second rule changes the run of one simulated seed in a hundred.

**Tests.** `TestOnlyTheLatestAttemptAnswersAWriteWithNoBoundIfIDsAreForgotten` and `TestAnEarlierAttemptHidesNoPaymentJustAfterRetainIDsIsSet`, in `internal/replica/gateway`. Each fails without its rule. The bug was not reproduced on real processes.

**Cost.** A resent write without `after` waits for its latest attempt, if it holds a retry or `retain-ids` is set.
