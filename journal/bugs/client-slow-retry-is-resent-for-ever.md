# The Go client never gets the answer to a batch of old retries that takes a replica one second, because it moves to the next replica after 0.6 s and starts again

**Status: fixed.**

**How it showed.** A client with one address has its receipts in a second. A client with three ends as unknown at its deadline, every time.

**Cause.** The probe through the spare is an empty write, which needs no look-up and so always overtakes the batch. The wait before a probe never
grows, because no request is ever answered.

**Fix.** After two replicas in a row have left the client's oldest request unanswered, [the timeouts double with each further one](../slow-is-not-failed.md).

**Tests.** `TestAWriteThatIsSlowOnEveryReplicaIsAnswered`, `TestASlowWriteIsAnsweredAlthoughQuickReadsSucceed` and `TestASlowWriteIsAnsweredWhenItsCallerTriesAgain` in `client`.
`TestAPromptAnswerRestoresTheUsualTimeouts` guards the failover.

**Cost.** The first such batch is still begun on two replicas in vain, for 0.6 s each. A third faulty replica in a row holds a call for 0.8 s longer than before.
