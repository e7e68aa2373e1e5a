# A replica that had missed eight revocations of every peer had to be wiped

**Status: fixed.** That holds for certificates that `ledgerlog certs` issues from one directory.

**Found by** reading, after [an earlier fix](core-old-revocation-locks-a-replica-out.md).

**How it showed.** The replica called every peer's valid certificate revoked, and so could not learn of the later revocations.

**Cause.** A token keeps only its last eight parts, so that people can copy it. A certificate held just that token, although nobody copies a certificate's by hand.

**Fix.** A replica's `NAME.token` keeps the parts that it has had before, and so do the certificates that are issued from it. That also covers a missed `unrevoke`.
No list accepts an older certificate than before, since each revocation still demands a new random part.

A counter in the token would need no file. But after a restore that lost revocations, a stolen certificate could have the higher number.

**Test.** `TestAReplicaAcceptsItsPeerHoweverManyRevocationsItHasMissed` in `internal/server/pki`.

**Cost.** A replica's certificate grows by ten bytes with each revocation of its name.

**Limit.** Another authority must keep the earlier tokens' URIs in each new certificate, for the same effect. A directory knows only the tokens that it was given.
