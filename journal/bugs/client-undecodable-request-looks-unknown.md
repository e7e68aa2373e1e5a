# A write that could not be decoded looked as if it might have committed

**Status: fixed.**

**How it showed.** A JSON transfer with `"amount": 25.50` got an error without a `Failure`. The API defines that as an unknown outcome, so a client that follows it retries for ever.

**Cause.** The RPC library answers by itself when it cannot decode a unary request, and has no hook for adding a detail.

**Fix.** If a call has not reached its method, the server replaces the library's error by `INVALID`, with the same message (`internal/front/api/malformed.go`). That covers a bad message, a bad envelope,
a bad timeout and compression, in all three protocols. `Tail` gives the same reason. A batch stream over gRPC reports the bad message as an upgraded connection does.

**Test.** `TestARequestThatCannotBeDecodedIsRefusedAsInvalid` in `internal/front/api`.

**Cost.** A unary call that is compressed, or has no message or several, now gets the code `invalid_argument`, where it got `unimplemented`.

**What remains.** An unknown path, a wrong HTTP method and an unknown content type still get plain HTTP errors: 404, 405 and 415.

**Review.** It held in an independent review, which tried expired and malformed timeouts, unknown encodings and surplus bytes in all three protocols. No expired call was called invalid.
