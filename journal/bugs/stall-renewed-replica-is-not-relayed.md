# A cold start was not relayed for a replica whose name had ever been revoked

**Status: fixed.**

**How it showed.** An independent check revoked and renewed each replica's certificate, cut the power, and broke four links. One replica reached all the others, directly or through a peer, and yet the cluster stayed down until the links were mended.
A slot that has been removed and added again has a revoked name too.

**Cause.** The recipient of [a relayed frame](known-one-broken-link-blocks-cold-start.md) cannot see its sender's certificate. So it dropped the frames of every slot that its list of revocations names, and names stay on that list for years.

**Fix.** The peer in between passes on the certificate that it has verified, and the recipient checks that against its own list (`onRelayed` in `internal/replica/relay.go`).

A first attempt had that peer vouch by its own list of revocations. Real processes stalled again in the sixth cold start, in which the only such peer was blank.

**Test.** `TestARenewedReplicaIsHeardThroughAPeer`.

**Cost.** A relayed frame carries a certificate on its second hop.
