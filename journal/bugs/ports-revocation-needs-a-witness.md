# A client or blank replica that has heard from no informed replica accepts a revoked key

**Status: limit.** It is [limit L5](../../docs/guarantees.md#limits). It takes a leaked key.

**Found by** the work on [the wider bug](ports-revoked-key-is-accepted-without-the-log.md), of which this is the rest.

**How it shows.** A new client that reaches the holder of a revoked replica's key before any other replica takes its answers, until it hears another. So does every client but Go's, always, because it asks for no list. That part is [a known issue](ports-thin-clients-hear-of-no-revocation.md).
A starting replica that reaches no peer shows its status and metrics to a client that was revoked in its absence, and accepts such a replica as a peer.
An informed replica is also not enough if more of the replicas heard spare the key. Nor is it if the holder forges a newer list while the party has no batch stream or peer connection to a serving replica, as `status` never has.
The first looks like one faulty accuser, and the second like a missed `unrevoke`. Refusing in either case would lock sound clients out.

**Cause.** Nothing that the party holds has changed since before the revocation.

**Why no fix is possible.** Take two histories. In one, nothing was revoked and the other replicas are out of reach. In the other, the key was revoked and the other replicas are out of reach. The party has the same files and receives the same bytes in both, so it acts alike in both.
In the first it must accept: `status` and `init` need no quorum, and a client may have one address. We built [all that a witness can give](../revocations-by-witness.md).

**What to do.** After a replica's key has leaked, also replace the authority. That changes every party's `ca.crt`.

**Tests.** `TestAClientRefusesARevokedReplicaOnceItHasHeardAnother`, `TestABlankReplicaRefusesARevokedClientOnceItHasHeardAPeer` and `TestAForgedListCountsUntilAServingReplicaIsConnected` show both sides of the limit.
