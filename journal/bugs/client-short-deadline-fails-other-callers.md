# One call whose deadline is about to end makes a shared Go client refuse its other callers' payments as "overloaded", on a cluster that is nearly idle

**Status: open.**

**How it showed.** One caller submits 300 operations with 4 ms left. For the next 250 ms, 49 of 50 other transfers are refused.

**Cause.** A replica reports a missed deadline as `OVERLOADED`, and the client then cuts its limit on concurrency.

**Fix.** None has been tried yet. Mark such refusals in the `Failure`, and leave the limit alone for them.

**Test.** `TestShortDeadlineDoesNotFailOtherCallers` in `internal/testing/endtoend`, which is expected to fail: `scripts/known-bugs -v
client-short-deadline-fails-other-callers`.
