# An expired client certificate went on paying on a connection that was already open

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** A client that had connected before its certificate expired could write for as long as the connection lasted.

**Cause.** Only the handshake looked at the dates.

**Fix.** A replica closes a client's connection when the first certificate of its chain expires, as it does for a revocation. Connections between replicas stay open, and [status reports them](status-counts-replicas-whose-certificates-have-expired.md).

**Test.** `TestAClientsConnectionEndsWithItsCertificate`.

**Cost.** A client that has renewed its certificate reconnects once, when the old one expires.
