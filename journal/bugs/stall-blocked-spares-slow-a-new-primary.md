# After a slow handover, the new primary slows writes for two followers that receive nothing

**Status: open.**

**How it showed.** [The outside checker](../checks/verdicts-on-the-promises.md#two-blocked-spares) failed `served` in `small-packets`, with seed 9904, on a busy machine. The links of the primary and of one follower passed only small packets.
The other three members were a sound quorum, and one of them was primary after 4.4 s. It then slowed writes to 2,614 bytes a second, for the faulty follower's sake.
Of the 126 writes from the fifth second until the fault ended at the seventh, 96 failed, against the promised 5 s. No write was lost.

**Cause.** The primary [holds writes to the pace of the spare](stall-last-spare-falls-behind-without-bound.md), and here both possible spares are blocked. `Credit.spareLimit` leaves a follower out only once it has been stalled, or thin, for 3 s.
The least pace that is worth waiting for applies only to a last spare, and there are two. So those 3 s come on top of the handover's time.
In the simulator, with the links into those two blocked, the handover took 1.2 to 3.0 s in twelve runs, and writes failed for about 2.4 to 3 s more. Three runs exceeded 5 s, and the longest took 5.9 s. With no limit from any spare, failures ended with the handover in all twelve.

**What was tried.** The least pace, `MinSparePace`, was applied to every spare. The three long runs then took at most 3.0 s, and the other nine were unchanged.
That one line was not kept, because it has been through neither the sweeps of slow spares nor the seeds. It would also stop waiting for every spare whose disk or processor does less than 1.3 Mbit/s, which narrows another promise.

**What remains.** The whole bug. It ends by itself about 3 s after the handover. Send the failed writes again, and mend the links.

**Test.** `TestANewPrimaryDoesNotWaitForSparesThatReceiveNothing`, in the simulator, is expected to fail.

**Cost.** None, since nothing has changed.
