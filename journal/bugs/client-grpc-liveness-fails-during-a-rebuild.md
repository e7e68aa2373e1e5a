# A rebuilding replica fails gRPC liveness checks while a client keeps calling it

**Status: open.**

**How it showed.** An independent check of the clients made 100 JSON calls a second at a wiped replica. Of 60 gRPC checks of `liveness` over TLS, 54 failed, while `/livez` said 200. A supervisor that trusts those checks restarts the replica during its rebuild.

**Cause.** After 256 refused calls, `redirect.screen` in `internal/api` fails every handshake that offers only HTTP/2, for 5 s. A health checker makes such handshakes.

**Fix to try.** Decide after the handshake, and spare connections that have no certificate. Until then, probe `/livez`.

**Test.** `TestARecoveringReplicaPassesGRPCLivenessChecksWhileAClientCallsIt`, in `internal/api`, is marked as expected to fail.

**Cost.** None yet.
