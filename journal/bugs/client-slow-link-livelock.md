# On a link of 8 Mbit/s or less, the Go client never finishes a full page of the log or a full batch: `Tail` and `ledgerlog tail` hang for ever, and a large `Submit` never commits

**Status: open.**

**How it showed.** A page or a batch of 0.5 MB takes half a second on such a link. In 20 s the client moves 20 MB, dials about 90 times, and finishes
nothing.

**Cause.** The failure detector counts only whole messages as a sign of life, and its ping waits behind the large frame. It drops the link after 280
ms, and the frame starts again on the next.

**Fix.** None has been tried yet. Count the bytes that move, and allow more time after each link on which nothing was answered.

**Test.** `TestTailCatchesUpOverAModestLink` and `TestLargeBatchCommitsOverAModestLink` in `internal/testing/endtoend`, which is expected to fail:
`scripts/known-bugs -v client-slow-link-livelock`.
