# One certificate's checks of what it had seen could hold up every other certificate's writes

**Status: fixed.**

**How it showed.** An independent review sent 8,000 reads that each named an old record as seen, to a fake replica whose disk takes 10 ms. Another certificate's write waited for 4 s, and was refused.
The read role is enough for that, and so is a crowd of quiet Go clients that fail over together. It holds up any Go client that has just connected, or that both tails and writes.

**Cause.** [The check](client-follows-a-cluster-that-went-back.md) reads a record, and all certificates waited for that in one first-in, first-out queue.

**Fix.** Certificates take turns, as they do for pages of the log.

**Test.** `TestOneCertificatesChecksOfWhatItHasSeenHoldUpNoOthers`. **Cost.** None.

**Review.** An independent review read the fix, and found no fault. The clients of one certificate still share one queue.
