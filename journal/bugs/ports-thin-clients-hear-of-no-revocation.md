# A revoked replica's key fools gRPC and HTTP clients for up to five years

**Status: partly fixed.** Replacing the authority now stops the key at once. A revocation alone still does not.

**Found by** an independent review of [the limit on revocations](ports-revocation-needs-a-witness.md).

**How it shows.** A thief who has a replica's key, and can divert a client's traffic, forges receipts. Only the Go client asks for revocations. The Python and Java clients even kept trusting an authority that had been removed from their `ca.crt`.

**Cause.** The proof behind that limit is about a client that can reach no informed replica. These clients reach one, and do not ask. And a certificate lasts five years.

**Fix.** The Python and Java clients read `ca.crt` again each second, and connect anew when it changes. [Servers and the Go client do likewise](user-replaced-authority-still-pays-through-a-front.md). So the remedy for a leaked key works on open connections, and without a quorum.

**What did not work.**

| Option | Why not |
|---|---|
| The Python client asks for the list | It could not apply the list. In grpcio 1.51, neither a channel nor a call shows the server's certificate, and the credentials take no callback. A second connection with `ssl` says nothing of who answers the first. |
| The Java client asks | Possible, but not built. It needs the batch stream and the vote among witnesses, or else one stolen key could revoke every sound replica. |
| A list of revocations in the TLS library's own form | The authority must sign it, and `ca.key` is kept off the replicas. |
| Short-lived certificates for replicas | Likewise, renewal needs `ca.key`. Without an automatic renewal, every cluster would stop when they expire. Your own authority can issue such certificates today. |

**Tests.** `TestAClientLeavesReplicasOfARemovedAuthority`. `TestAStockClientRefusesALeakedReplicasKeyWithinAYear` is expected to fail.

**Cost.** A busy Python or Java client reads one file each second.
