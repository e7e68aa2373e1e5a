# Under `retain-ids`, a lagging replica answered the retry of an applied payment with an id conflict

**Status: fixed.** Found by seed 1000001991, and traced by [a review of the tests](../checks/fourth-review-of-the-tests-for-version-6.md). It needs `retain-ids`, and a write without `after`.

**How it showed.** With `retain_ids` at 0.8 s, an id ran at position 77, was forgotten, and was applied at 284 with another body. That receipt was given at 1,703 ms.
A retry with the second body began at 1,757 ms, and got a conflict at 77. A client could take that to mean that its payment had never run, and pay again under a new id.

**A wrong first verdict.** 69394ab6 blamed the oracle, and assumed that the retry had begun while position 77 was still kept. The trace does not show when a request begins.
The allowance compared the position with `keptFrom`, which `retain_ids` never moves, so it excused every such conflict. It is undone.

**Cause.** A replica's pre-check answers an old retry from its own history, or from a cache. Either may hold a record that the cluster has forgotten.
The primary rules that out only for a write that has a bound, such as `after`. Without one, nothing did.

**Fix.** If a write has no bound, the oldest receipt that the pre-check has found sets one. If the primary calls that bound stale, the replica sends the whole write to the log. The client is not refused.
A replica cannot apply this rule only under `retain-ids`, since it may not have executed that setting yet.

**Tests.** `TestALaggingReplicaAnswersNoRetryFromAForgottenRecord` in `internal/testing/sim`, and `TestAReceiptThatTheClusterHasForgottenAnswersNoRetry` in `internal/replica/gateway`. Both fail without the fix.
The fix changes the seed's run, so the seed no longer shows the case.

**Cost.** No message has a new field. A batch with an old retry now carries a bound, as one with `after` does. So after an election or a change of settings, it waits until the primary has executed the earlier entries.
A retry that is older than some forgotten id takes one more round trip, and goes through the log.
