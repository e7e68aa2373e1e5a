# Over HTTP/2, the first part of a truncated batch committed

**Status: partly fixed.**

**How it showed.** A request declared a `Submit` of two transfers in its `content-length`, and ended after the first. The replica committed that transfer, and answered 200.

**Cause.** Package `h2` never compared a body with its declared length. A protobuf message that is cut between two fields is valid, and Connect's unary protocol has no other framing.
The conformance suite had reported the missing check, and we had judged it harmless.

**Fix.** A stream is reset as soon as its body is longer than declared, or ends short of that, before any handler sees the end. A malformed or ambiguous `content-length` is refused too.

**Tests.** `TestATruncatedBodyCommitsNothing` in `internal/front/api`, and `TestABodyMustHaveItsDeclaredLength` in `internal/front/h2`.

**Cost.** None.

**What remains.** If a client declares no length and ends its stream cleanly after a part of a bare protobuf message, no server can tell. gRPC and JSON bodies show their own ends.

The bytes are those of a shorter batch. The only remedy is to refuse every bare protobuf call without a length, which would stop clients and proxies that rightly stream their bodies. `TestATruncatedBodyWithoutALengthCommitsNothing` is expected to fail.
