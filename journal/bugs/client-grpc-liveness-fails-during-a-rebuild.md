# A rebuilding replica failed gRPC liveness checks while a client kept calling it

**Status: fixed.**

**How it showed.** An independent check of the clients made 100 JSON calls a second at a wiped replica. Of 60 gRPC checks of `liveness` over TLS, 54 failed, while `/livez` said 200. A supervisor that trusts those checks restarts the replica during its rebuild.

**Cause.** After 256 refused calls, `redirect.screen` in `internal/front/api` fails every handshake that offers only HTTP/2, for 5 s. A health checker makes such handshakes.

**Fix.** The port decides after the handshake, and turns away only the certificates of the ledger's clients that it has asked to reconnect. A checker with no certificate, or with its own, is spared, and so is an operator. A checker that shares a busy client's certificate cannot be told from that client, because gRPC sends nothing until the port has accepted it.

**Test.** `TestARecoveringReplicaPassesGRPCLivenessChecksWhileAClientCallsIt`.

**Cost.** A client that is turned away first completes a TLS handshake.

**A gap in the first fix.** An independent check of the fix found that readers of the log no longer left the replica, because only refused single calls marked a certificate. `TestAStockClientThatOnlyRetriesLeavesARecoveringReplica` now has such a reader.
