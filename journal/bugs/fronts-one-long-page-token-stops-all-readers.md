# One oversized page token stopped every reader at a front

**Status: fixed.**

**Found by** an independent check of fronts.

**How it showed.** After one `Statement` with a token of 2 MiB, every page of every certificate timed out at that front. That lasted until the call's deadline, even once its sender was revoked.

**Cause.** The front relayed a page's request whatever its size. The replica ended the stream, and the front sent the request first on each new one. Nothing withdrew the request when its caller left.

**Fix.** `Front.Page`, which every kind of page passes, refuses a request that a replica's stream would not take. It also withdraws a request whenever it stops waiting for the answer.

**Tests.** `TestAnOversizedPageTokenIsRefusedAndStopsNoOtherReader` and `TestAPageIsWithdrawnWhenItsCallerLeaves`.

**Cost.** A context and a short goroutine for each page at a front.
