# One replica whose TLS handshake fails makes every admin command fail, although the other replicas would accept it

**Status: fixed.**

**How it showed.** The first replica in the cluster file had missed a new `ca.crt`. `set`, `certs revoke` and `member swap` failed at once, and blamed
the good certificate of the operator.

**Cause.** A failed handshake counted as a final denial, although it speaks for one replica only.

**Fix.** A failed handshake ends the call only if most of the addresses give one, and none answers.

**Test.** `TestAnAdminCallGetsPastAReplicaWithAnotherAuthority` in `client`.

**Cost.** A caller with a bad certificate waits until its deadline if half of the addresses or more are down.
