# A distant replica that needs an expired segment asks its peers for it for ever, and never copies a checkpoint or votes again

**Status: fixed.**

**How it showed.** At round trips of 100 ms, with two standbys, a replica whose corrupt segment had expired everywhere stayed in the phase "repair".

**Cause.** A blob counted as stuck only while every peer's refusal was in force at once. A refusal lasted 500 ms, and one round of the peers took
longer. The seeds' distances are too short for that.

**Fix.** A refusal now counts until that peer sends a piece of the blob. The timer only says when to ask again.

**Test.** `TestADistantReplicaGivesUpOnAnExpiredSegment` in the simulator, at 100 and 120 ms.

**Cost.** None.

**Review.** It held in [an independent review](stall-hung-donor-blocks-a-rebuild.md). A later one found that [the last peers might never be asked](stall-distant-replica-never-asks-its-last-peers.md).
