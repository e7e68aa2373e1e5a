# Revoking two replicas in quick succession took away the quorum, so that nobody could unrevoke

**Status: fixed.**

**How it showed.** In a cluster of three, a script revoked one follower and then the other. Both changes committed, and the cluster stopped until someone issued new certificates.

**Cause.** The replica that was asked checked for a quorum in its own published status. That status still showed the first follower as a voter. Our only test revoked a single replica, in a settled cluster.

**Fix.** The primary decides, just before it proposes the change (`revokesQuorum` in `internal/replica/revocations.go`). A member counts only if it answers the primary as a voter, keeps up,
is not named by this change, and uses a certificate that the *whole* new list spares. So nothing depends on how soon an earlier revocation has closed its connections.
A change of members had the same gap, since it counted a replica that had just been revoked. It now leaves out those that the newest list in the log may revoke.

**Tests.** `TestASecondRevocationCannotTakeTheQuorum` in `internal/server`. `TestThePrimaryCountsNoReplicaThatAnEarlierChangeRevoked` and `TestAChangeOfMembersDoesNotRelyOnRevokedReplicas` in `internal/replica`.

**Cost.** The primary's answer to a gateway has one more field, which an older build ignores: that build reports the refusal as overload. A primary of an older build makes no check, so finish an upgrade before revoking a replica.
A refusal takes about 0.7 s, because it is tried again in case a follower's answer is on its way.

**What remains.** When the primary itself is revoked, it does not check that the remaining members reach each other. They elect a primary once their links work.

**Review.** It held in an independent review, which revoked two of three replicas at once, nine times, under 40,000 transfers a second. One revocation committed each time, and no write failed.
