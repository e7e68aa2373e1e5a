# A replica that was seconds behind said that it was ready, and failed reads

**Status: fixed.**

**How it showed.** [A check of payments and speed](../checks/last-checks-of-payments-and-speed.md) saw such a replica fail reads after 1.2 s. A load balancer that went by `/readyz` kept sending clients there. Writes succeeded.

**Cause.** A read waits 1.2 s for the replica's own execution. `/readyz` failed only once the replica would need 2.5 s to catch up, which is the limit for a failover, or once it had a fault. A link that was a little too thin met neither.

**Fix.** A replica measures how long after its second-furthest peer it executes (`health.ReadLag`). `/readyz` and the gRPC health check fail once that is half of a read's time, until it is a quarter.
The two furthest voters never lag by this measure, so an overload cannot empty a load balancer.

**What failed.** The first attempt refused all requests at such a replica. `TestClientsDoNotWaitForTheirReplicaToCatchUp` rightly failed, since the replica can still commit writes.

**Test.** `TestAReplicaThatSaysReadyAnswersReads`, in `internal/testing/sim`. Its case with a link at 80% of the load fails without the fix.
The test's earlier form asked whether the replica took writes, and not what `/readyz` said. Its slow execution already failed `/readyz`, and remains as one case.

**Cost.** A load balancer avoids a follower that is 0.6 s behind. A client that goes there anyway still gets `NOT_READY` for a read that has waited 1.2 s.
