# A rebuilding replica turns away a gRPC health checker that shares a busy client's certificate

**Status: open.** It is what [the fix for liveness checks](client-grpc-liveness-fails-during-a-rebuild.md) leaves. It loses no write.

**How it shows.** A client keeps calling a rebuilding replica. A gRPC check of `liveness` with the same certificate then fails, so a supervisor that trusts the check restarts the replica. A checker with no certificate, or with its own, is spared.

**Cause.** After 256 refused calls, the port in `internal/api` turns away new gRPC connections of the certificates that it has asked to reconnect, so that stock clients move to another replica. gRPC sends nothing until the port has accepted it, so the port cannot tell the checker from the client.

**Fix to try.** Count only refused gRPC calls against a certificate, which would spare a checker beside a client of JSON. Beside a client of gRPC, the checker needs a mark that shows in the handshake, such as a server name of its own. No fix was tried.

**Test.** `TestARecoveringReplicaPassesTheChecksOfACallersOwnCertificate`, in `internal/api`, is expected to fail.

**Cost.** None, since nothing has changed.
