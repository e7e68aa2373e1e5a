# One replica with an old list of revocations locked every client out

**Status: fixed.** No release had this bug.

**Found by** an independent check of [the fix that tells clients of revocations](ports-revoked-key-is-accepted-without-the-log.md).

**How it showed.** A replica missed an `unrevoke` of its peers, or at version 5 a second change of their keys. Once it was back, clients and a wiped replica refused the four sound replicas as revoked.

**Cause.** The vote dropped every witness that another accused, before it compared the ages of their lists. Nobody accused the stale replica, so only its list remained.

**Fix.** [The vote](../revocations-by-witness.md#the-vote) counts defenders as well as accusers, and a replica that is behind and does not serve cannot prevail over a newer list.

**Test.** `TestStaleReplicasDoNotAccuseOneWithANewerList` and `TestRefusedReplicasOutvoteOneThatAccusesThemAll`.

**Cost.** A revoked key is accepted while most of the replicas that were heard spare it.
