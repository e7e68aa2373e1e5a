# After a slow handover, the new primary slows writes for two followers that receive nothing

**Status: fixed.**

**How it showed.** [The outside checker](../checks/verdicts-on-the-promises.md#two-blocked-spares) failed `served` in `small-packets`, with seed 9904, on a busy machine. The links of the primary and of one follower passed only small packets.
The other three members were a sound quorum, and one of them was primary after 4.4 s. It then slowed writes to 2,614 bytes a second, for the faulty follower's sake.
Of the 126 writes from the fifth second until the fault ended at the seventh, 96 failed, against the promised 5 s. No write was lost.

**Cause.** The primary [holds writes to the pace of the spare](stall-last-spare-falls-behind-without-bound.md), and here both possible spares are blocked. `Credit.spareLimit` leaves a follower out only once it has been stalled, or thin, for 3 s.
The least pace that is worth waiting for applies only to a last spare, and there are two. So those 3 s come on top of the handover's time.
In the simulator, with the links into those two blocked, the handover took 1.2 to 3.0 s in twelve runs, and writes failed for about 2.4 to 3 s more. Three runs exceeded 5 s, and the longest took 5.9 s. With no limit from any spare, failures ended with the handover in all twelve.

**Fix.** The least pace, `MinSparePace`, applies to every spare. That mended only two of twelve timings, because a blocked follower's pace is as of its last progress.
So a follower is also left out once entries queue on its link and it has done none for a second (`Lag.Blocked`). Writes failed for 3.9 to 5.3 s, and now fail for 1.2 to 2.3 s, as with no limit from any spare.

**Test.** `TestANewPrimaryDoesNotWaitForSparesThatReceiveNothing`, in the simulator, now at five timings, and `TestSparesThatAreAsGoodAsFailedSetNoPace`.

**Cost.** If both spares do less than 1.3 Mbit/s, they fall behind without bound, as a last spare at that pace already did. Status does not count them, and `LedgerlogFollowerLagging` fires.
