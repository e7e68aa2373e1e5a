# A rebuilding replica turns away a gRPC health checker that shares a busy client's certificate

**Status: partly fixed.** It is what [the fix for liveness checks](client-grpc-liveness-fails-during-a-rebuild.md) leaves. It loses no write.

**How it shows.** A client keeps calling a rebuilding replica. A gRPC check of `liveness` with the same certificate then fails, so a supervisor that trusts the check restarts the replica. A checker with no certificate, or with its own, is spared.

**Cause.** After 256 refused calls, the port in `internal/front/api` turns away new gRPC connections of the clients that it has asked to reconnect, so that stock clients move to another replica. It knew them by their certificates alone.

**Fix.** The port marks only gRPC clients, and knows them by certificate and host. That spares a checker beside a client of JSON, and a checker on another host.

**What is left.** A checker that shares both the certificate and the source address of a busy gRPC client, as behind one proxy. gRPC sends no call until the port has accepted the connection, and a client that has been accepted stays. So the port must decide while the two look the same.

**Tests.** `TestARecoveringReplicaPassesTheChecksOfACallersOwnCertificate` and `TestARecoveringReplicaPassesTheChecksOfAGRPCCallersCertificateFromAnotherHost`. `TestARecoveringReplicaPassesTheChecksOfAGRPCCallersCertificateAndHost`, in `internal/front/api`, is expected to fail.

**Cost.** A client whose source address changes between connections may be asked to reconnect once for each address before it moves.
