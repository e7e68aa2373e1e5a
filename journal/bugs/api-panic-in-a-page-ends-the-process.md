# A panic while a page was read ended the process

**Status: fixed.**

**Found by** an independent reading of the code. No request is known that causes such a panic.

**Cause.** The HTTP servers contain a handler's panic, but pages are read on other goroutines. A client would have taken the request to each replica in turn.

**Fix.** Those goroutines log the panic, and fail the page as `NOT_READY` (`internal/front/api/contain.go`).

**Test.** `TestAPanicInAPageFailsOnlyThatPage`.

**Cost.** None.
