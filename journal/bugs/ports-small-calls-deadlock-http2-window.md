# A burst of small gRPC calls from a Node client deadlocked its HTTP/2 connection

**Status: fixed.**

**How it showed.** Two stock Node libraries got no answer to any of 1,000 concurrent transfers with memos of 1 KiB, from a healthy cluster.

**Cause.** A small call is held until its body is whole, and returned no flow-control credit meanwhile. 1,024 such calls can hold 4 MiB, but the connection's window is 1 MiB.
Node sends each call's end in a later frame, and sends nothing while the window is zero. Our tests used Go clients, which end a call in the frame that carries its message.

**Fix.** The connection's credit for those bytes is returned at once, since they are charged to the memory quota anyway. Such a call must now also arrive within 10 s, like any other.

**Tests.** `TestSmallCallsCannotExhaustTheConnectionsWindow` in `internal/front/api`, and `TestARequestForTheShortcutMustArriveInTime` in `internal/front/h2`.

**Cost.** One timer for each small call. In `BenchmarkProtocols`, on an overloaded machine, a unary call took 169 µs of processor time before and 180 µs after, and then 204 µs for both when we repeated the comparison.
These are medians of five runs, for both ends together. The runs varied by more than the difference.

**Review.** It held in an independent review, in which Node's grpc-js sent 2,000 calls of 1 KiB at once on one connection, five times.
