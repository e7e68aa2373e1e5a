# Clients and blank replicas accepted a revoked key

**Status: fixed.**

**Found by** a review of the limits that the manual stated.

**How it showed.** A client took answers from the holder of a revoked replica's key. A blank replica accepted that holder as a peer, and showed its status and metrics to revoked clients, until it had a checkpoint's manifest. Without a quorum that lasted for ever.

**Cause.** The only source of the list was the log.

**Fix.** [Replicas state their lists](../revocations-by-witness.md) in the TLS handshake. The Go client, the commands and a starting replica enforce what they hear, and close the connections that it revokes.
A blank replica asks its peers before it takes a frame or a client. [A party that hears no honest replica](ports-revocation-needs-a-witness.md) still cannot know.

**Test.** `TestABlankReplicaRefusesWhatItsPeersHaveRevoked`, `TestAClientRefusesAReplicaThatAnotherCallsRevoked` and `TestAConnectedClientLearnsOfARevocationWithoutAHandshake`. `TestARevokedReplicaIsOutvotedInWhateverOrderItIsHeard` covers forged lists.

**Cost.** Handshakes carry the list, and a blank replica starts up to a second later if half of its peers hang.
