# A single call over gRPC or JSON paid twice if an attempt arrived after its id had expired

**Status: fixed.**

**How it showed.** A stock client got no answer in half a second, sent the same transfer to another replica, and had its receipt. The first attempt arrived after the window, and ran as new.

**Cause.** The replica chose the call's horizon when it read the request, so a delay before that moment was not covered. The documents admitted it, and the checkers
allowed an attempt of unknown outcome to run at any time.

**Fix.** The replica takes the horizon from a moment that is certain to precede the sending: the connection's start, the last HTTP/2 ping that the client had echoed, or the previous
HTTP/1 request (`internal/api/horizon.go`). That needs no clock, and no change in the client. A batch stream that names no horizon gets the one from its opening.
The three calls also have a new optional field, `after`, which protects the whole way and even a retry that is sent too late. See [the API](../../docs/api.md#writes-that-are-late).

**Tests.** `TestASingleCallThatArrivesAfterItsIDHasExpiredDoesNotRun`, for each protocol, and the others in `internal/api/horizon_test.go`.

**Cost.** Nothing unless history expires. Then a replica pings its HTTP/2 connections when the horizon has moved, at most 5,000 a second, and closes HTTP/1 connections that
have been idle for the grace period. A call that is delayed for longer than the grace, or that reaches a replica which lags by that much, is refused as `STALE`. A batch stream
that names no horizon is ended once in each grace period.

**What no replica can fix.** Take two runs. In the first, a proxy holds an attempt until its id has expired, and then connects and sends it. In the second, the application uses the expired id
for a new payment with the same terms. The replicas receive the same bytes at the same times, and have deleted all trace of the id. So they must treat both alike, and to refuse
both they would have to remember every id for ever, which is what `retain_age` and `retain_size` turn off. A caller behind such a proxy must set `after`.
[The guarantees](../../docs/guarantees.md#the-duplicate-window) list the cases.
