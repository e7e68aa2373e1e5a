# An HTTP/2 client that waited for `100 Continue` before it sent its body waited until it timed out

**Status: fixed.**

**How it showed.** An independent review found it by reading. A request with `Expect: 100-continue` got no answer for 10 s, and then failed, unless the client tired of waiting and sent its body.

**Cause.** Package `h2` never sent that response. Our tests' clients do not ask for it.

**Fix.** The server sends it once, when it begins to wait for a small body, or when a handler first reads a larger one.

**Test.** `TestAClientThatExpects100ContinueIsInvitedOnce` in `internal/front/h2`.

**Cost.** One search of the headers for each request.

**Review.** An independent review read the fix, and found no fault.
