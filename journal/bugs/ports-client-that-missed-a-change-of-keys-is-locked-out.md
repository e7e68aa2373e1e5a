# A client that missed a change of the replicas' keys refused them all

**Status: fixed.** No release had this bug.

**Found by** an independent check of [the fix that tells clients of revocations](ports-revoked-key-is-accepted-without-the-log.md).

**How it showed.** A reader was paused while the replicas were unrevoked and got certificates without tokens, or at version 5 changed their keys a second time. It then refused every replica as revoked.

**Cause.** The client did not let a certificate that its remembered list revoked replace a slot's statement. So no replica could tell it the newer list.

**Fix.** A statement [prevails over a newer one](../revocations-by-witness.md#the-vote) only while its replica serves, and the client has a batch stream to that replica.

**Test.** `TestAClientThatMissedAnUnrevokeAcceptsTheReplica` and `TestRememberedListsDoNotAccuseAReplicaWithANewerList`.

**Cost.** A client without a batch stream to a serving replica accepts a revoked key that forges a newer list.
