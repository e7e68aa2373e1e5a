# Half of a stock gRPC channel's writes failed after `fronts remove`

**Status: fixed.**

**Found by** an independent check of the clients.

**How it showed.** With the manual's service config and two fronts, every write that went to the removed front failed as `PERMISSION_DENIED`.

**Cause.** The refusal had `try_another`, but stock gRPC goes only by the code.

**Fix.** A denial that holds only at this front has the code `UNAVAILABLE`. Its reason is still `DENIED`.

**Test.** `TestStockGRPCIsSentAwayFromAFrontThatMayNotWriteForIt`.

**Cost.** HTTP clients see 503 in place of 403, and a writer whom no front may serve is retried before it hears so.
