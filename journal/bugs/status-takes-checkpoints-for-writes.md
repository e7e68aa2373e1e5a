# Status said "available" while no write was answered, because checkpoints still committed

**Status: fixed.**

**How it showed.** In the simulator's seed 599 at d549e7e5, the only follower with a vote stopped executing. No write could be confirmed, and status hid that for over five seconds.

**Cause.** Any batch that a gateway completed counted as an answered write. Expiry was asking for a checkpoint every 0.7 s, and a checkpoint needs no peer's confirmation.

**Fix.** Only a batch of operations counts.

**Test.** `TestACheckpointIsNoAnsweredWrite`.

**Cost.** None.
