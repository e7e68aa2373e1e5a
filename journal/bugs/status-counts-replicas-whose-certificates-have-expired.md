# Status relied on replicas whose certificates had expired

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** Status said that two more replicas may fail, while two of the five could make no new connection.

**Cause.** Status judged only the open connections, which outlive a certificate.

**Fix.** A replica notes when the chain that each peer last presented expires. Status names a replica that is past that time, and does not count it toward the failures that the cluster can survive. Its peers try a handshake every second, so they see a renewal.

We did not close those connections. Certificates that are made together expire together, and that would stop a cluster which can still be renewed without an outage.

**Test.** `TestStatusDoesNotRelyOnAReplicaWhoseCertificateHasExpired`.

**Cost.** Each peer makes one handshake a second with a replica whose certificate has expired.
