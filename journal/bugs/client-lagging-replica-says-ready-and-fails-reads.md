# A replica that is seconds behind says that it is ready, and fails reads

**Status: open.**

**How it showed.** [A check of payments and speed](../checks/last-checks-of-payments-and-speed.md) saw such a replica fail reads after 1.2 s. A load balancer that goes by `/readyz` keeps sending clients there. Writes succeed.

**Cause.** A read waits for the replica's own execution, whose lag does not end its readiness.

**Fix to try.** End readiness while execution lags by more than a read may wait.

**Test.** `TestAReplicaThatSaysReadyAnswersReads`, in `internal/testing/sim`, is marked as expected to fail.

**Cost.** None yet.
