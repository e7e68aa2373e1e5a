# A stranger's HTTP/2 connection that sent an invalid frame kept its goroutines for a second after it had closed

**Status: fixed.**

**How it showed.** 3,000 such connections a second held up to 10,000 goroutines and 900 MiB, where the bound is 160 MiB.

**Cause.** After an invalid frame, `net/http` stops reading and waits on a timer of one second. Closing the socket did not end the wait, but did free the connection's place under the limit.

**Fix.** [Package `h2` serves these connections](ports-strangers-leak-memory-for-five-minutes.md), and ends all work when the socket closes. We did not count the waiting connections
against the limit instead, because a flood could then have kept honest health checks waiting.

The profiling port had the same fault in HTTP/1, where `net/http` sleeps for half a second after an unread body. That port now drops a request that has a body.

**Tests.** `TestAnInvalidFrameLeavesNoGoroutineBehind` in `internal/front/api`, and `TestAnUnsentBodyLeavesNoGoroutineBehindOnTheProfilingPort` in `internal/server`.
A test in `internal/server/transport` measures the real heap during and after each attack on the peer port, and found nothing.

**Cost.** None beyond that of the other fix.
