# Each HTTP/2 health check that a stranger abandoned stayed in memory for five minutes

**Status: fixed.**

**How it showed.** A caller with no certificate began a health check and closed its connection. 20,000 such connections took 4 s, and left 441 MiB on the heap with none of them open.

**Cause.** `net/http` served HTTP/2 for callers without a certificate. When a connection ends with a stream open, that server starts its idle timer again, and the timer
keeps the connection reachable. Our limits count sockets. Our tests missed it because they measured only while the connections were open.

**Fix.** `net/http` no longer serves HTTP/2 at all. Package `h2` serves these callers, with one request and 2 KiB of input for each connection. It stops its timers when a connection ends.
Turning the idle timer off would have left [a second timer](ports-strangers-outlive-their-connections.md).

**Tests.** `TestAbandonedHealthChecksLeaveNothingBehind`, and `TestNoAttackLeavesMemoryBehindItsConnections`, which measures the real heap after each of the lab's attacks. Both are in `internal/front/api`.

**Cost.** Strangers now reach our own HTTP/2 server. A panic while it reads their frames is recovered, and closes only that connection.

**Review.** An independent review found that health checks by curl and by Node's grpc-js still work, but that [curl lost refusals](ports-curl-loses-an-early-refusal.md).
