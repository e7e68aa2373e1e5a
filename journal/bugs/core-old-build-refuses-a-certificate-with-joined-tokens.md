# After a replica's second revocation, e27a0155 refused its new certificates

**Status: fixed.**

**Found by** an independent check of [an earlier fix](core-replica-that-missed-eight-revocations-is-locked-out.md).

**How it showed.** In a cluster of mixed builds, the replica never rejoined. Renewing every replica's certificate twice stopped the cluster.

**Cause.** `ledgerlog certs` joined all of a replica's tokens in one URI, and e27a0155 demands a URI that is exactly its token.

**Fix.** Each part has a URI of its own, which both builds accept.

**Test.** `TestAReplicasCertificateHoldsEachTokenInAURIOfItsOwn` in `internal/server/pki`.

**Cost.** Each revocation adds about 40 bytes to a replica's later certificates, and not 10.
