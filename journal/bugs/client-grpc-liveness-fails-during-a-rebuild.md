# A rebuilding replica failed gRPC liveness checks while a client kept calling it

**Status: fixed.**

**How it showed.** An independent check of the clients made 100 JSON calls a second at a wiped replica. Of 60 gRPC checks of `liveness` over TLS, 54 failed, while `/livez` said 200. A supervisor that trusts those checks restarts the replica during its rebuild.

**Cause.** After 256 refused calls, `redirect.screen` in `internal/api` fails every handshake that offers only HTTP/2, for 5 s. A health checker makes such handshakes.

**Fix.** The port decides after the handshake, and turns away only the certificates whose calls it has refused. A checker with no certificate, or with its own, is spared, and so is an operator. A checker that shares a busy client's certificate cannot be told from that client, because gRPC sends nothing until the port has accepted it.

**Test.** `TestARecoveringReplicaPassesGRPCLivenessChecksWhileAClientCallsIt`.

**Cost.** A client that is turned away first completes a TLS handshake.
