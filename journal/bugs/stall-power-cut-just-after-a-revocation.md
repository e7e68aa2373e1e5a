# A power cut just after `certs revoke replica-N` stalled the restart

**Status: fixed.**

**Found by** an independent check of power cuts.

**How it showed.** All five replicas were killed 0.25 s after a revocation had committed. The command had succeeded. The other four then awaited the revoked replica, and refused its connections.
Status said only to check the links and the certificates.

**Cause.** A revocation took effect at once. The primary [vacated the seat](stall-power-cut-after-a-change-of-peers.md) two heartbeats later, and the slot stays listed until a disk shows that the vacancy has committed.

**Fix.** The primary vacates the seat first, and proposes the revocation only once the vacancy has committed. The revocation's own header then records that commit, so no disk holds the one without the other. A primary that is itself to be revoked first hands over.
The protocol is unchanged, since a primary could already vacate a seat at any time. Making only the command wait would have left the window open.

Our first version was refused by the new primary, which had not yet heard from a quorum. A primary now gives that refusal only once it has committed in its view.
And with round trips of 240 ms, the primary that had handed over won every election, and could never be revoked. It now campaigns last.

**Test.** `TestAPowerCutJustAfterARevocationDoesNotStallTheRestart` and `TestAPowerCutDuringARevocationDoesNotStallTheRestart`. `TestARepeatedRevocationSucceedsAmongDistantReplicas` covers the handover.

**Cost.** Writes and the revocation wait for one more commit, and a replica that `--keep-latest` spares has no vote until it has reconnected.
