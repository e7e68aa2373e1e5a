# A Go program whose callback starts the next payment overflows its stack once calls are refused

**Status: open.**

**Found by.** A review of a5bef346, confirmed on real processes.

**How it showed.** A program kept 1,000 of three million payments under way with `SubmitAsync`. After `certs revoke` it died with `fatal error: stack overflow`.

**Cause.** `batcher.enqueue` runs a refused call's callback on the caller's stack, so each refusal adds frames. By reading, `BalancesAsync` and `LookupsAsync` do the same.

**Possible fix.** None has been tried. Queue the failures of calls that begin within a callback, and deliver them in a loop.

**Test.** `TestRefusalsOfChainedAsynchronousCallsDoNotNest`, in clients/open_go_bugs_test.go, is expected to fail. It counts the frames after 1,000 refusals.
