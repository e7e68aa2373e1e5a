# A revoked caller wrote through a front that woke from a pause

**Status: fixed.** No release had it.

**Found by** [an independent check](../checks/executor-searches-and-fronts.md).

**How it showed.** A front was paused, or heard nothing from the replicas. `certs revoke` ended, and said that every front enforced the revocation or served nobody.
The revoked caller then sent writes on the connections that it still had, and the front came back. In each of eight rounds, between 2 and 875 of those writes committed.

**Cause.** The port checked the certificate as it read the socket, and the front checked its lease later, as it took the write. The front's first poll fell between the two.
So the write passed the old list of revocations and the new lease.

**Fix.** The front checks its lease, and then whether the write's connection has been revoked. A poll marks the connections before it renews the lease.
Reads need no such check, because nothing can be written to a marked connection.

**Test.** `TestAWriteThatWaitsInThePortGetsNoUseOfALaterLease` in `internal/front`.

**Cost.** One atomic load for each write.
