# A distant replica asked the same few peers for a missing blob for ever, and never regained its vote

**Status: fixed.**

**How it showed.** An independent review ran the simulator with long round trips. A rebuild, and in another run a repair, asked four peers in a circle for one blob that all had deleted.
The other peers were never asked, so the replica never gave the blob up for a newer checkpoint. With the real timeouts that takes two standbys and a round trip of 140 ms, or more peers and a shorter trip.

**The cause.** Peers are asked one after another, in a fixed order, and a peer that refuses is asked again after 500 ms. When a round took longer, the first peer's turn came again before the last peer's.
[An earlier fix](protocol-distant-replica-repairs-for-ever.md) made old refusals count, but still needed every peer to be asked. Its test damages many blobs, and did not show this.

**The fix.** A refusal prolongs the refusals that were in force when its request was sent. So a round always reaches every peer.

**The test** is `TestEveryDistantPeerIsAskedForABlobThatTheOthersRefuse` in `internal/replica/rebuild`.

**The cost.** A peer that has refused a blob is asked again up to one round later.

**Review.** It held in an independent review, by reading. Refusals that are prolonged all end together, so no peer is shut out for good.
