# The Go client never gets the answer to a batch of old retries that takes a replica one second, because it moves to the next replica after 0.6 s and starts again

**Status: open.**

**How it showed.** A client with one address has its receipts in a second. A client with three ends as unknown at its deadline, every time.

**Cause.** The probe through the spare is an empty write, which needs no look-up and so always overtakes the batch. The wait before a probe never
grows, because no request is ever answered.

**Fix.** None has been tried yet. Double that wait after each switch that has brought no answer.

**Test.** `TestAWriteThatIsSlowOnEveryReplicaIsAnswered` in `client`, which is expected to fail: `scripts/known-bugs -v
client-slow-retry-is-resent-for-ever`.
