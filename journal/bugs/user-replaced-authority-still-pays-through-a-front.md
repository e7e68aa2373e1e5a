# A certificate of a removed authority still moved money through a front

**Status: fixed.**

**Found by** an independent check that followed the runbook for a leaked `ca.key`.

**How it showed.** No `ca.crt` had the old authority, and every replica had restarted. A client that had kept its connection to a front still paid.

**Cause.** A chain was verified only in the handshake. The runbook closed old connections by restarting the replicas, and a front exists to keep its connections through that.

**Fix.** A connection lasts only while its authority is trusted (`internal/server/pki/authorities.go`). A verification records the authorities that vouch for the chain, by subject and key.
When `ca.crt` changes, the list that closes revoked connections closes the others too: on the client port, between replicas, and for an admin's limit on rebuilds. The runbook needs no restart of a server.
In the other direction, the Go client, and so a front, verifies its replica again whenever its files change.

Verifying every open chain again would have been simpler. But it takes a signature check for each certificate, and the port drops chains after the handshake to save memory.

A process whose own certificate is from the removed authority keeps all three old files, and logs that. Otherwise a half-copied directory would stop it.

**Tests.** `TestRemovingAnAuthorityCutsItsHoldersAndNoOthers`, `TestAPeerOfARemovedAuthorityIsCutOffBothWays`, `TestAFrontClosesTheConnectionsOfARemovedAuthority` and `TestAClientLeavesAReplicaOfARemovedAuthority`.

**Cost.** Every connection that was opened with an old certificate is made again at the removal, which can cause an election. Each connection of a Go client has a timer of one second, and its configuration reads three files that often.
