# A valid transfer whose body was delayed for ten seconds was refused as `INVALID`

**Status: fixed.**

**How it showed.** The network stalled between a request's headers and its body. The answer told the client to correct the request, so a client that follows the documents gave the payment up.

**Cause.** `awaitBody` reported every error of reading as `INVALID`, including its own timeout.

**Fix.** A body that does not arrive is refused as `NOT_READY`, which clients retry. Only a body that is too large is `INVALID`.

**Test.** `TestARequestThatStallsIsRefusedWithAReasonToRetry` in `internal/front/api`.

**Cost.** None.
