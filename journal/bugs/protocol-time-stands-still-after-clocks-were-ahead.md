# After most clocks were ahead, the time on receipts stands still until real time catches up

**Status: limit.** It needs three wrong clocks of five, which is [a stated limit](../../docs/guarantees.md#limits). No write is lost.

**How it shows.** A review of the documented limits found that this one had no marked test. If three clocks jump a day ahead and are then corrected, receipts stay ahead for that day. Holds go by the same time, so any whose deadline is within that day count as expired.

**Cause.** The log's time follows a quorum of clocks, and never goes back.

**Why no fix is possible.** A jump of most clocks looks just like a true correction, or like an outage, so the log must follow it. Afterwards it must either stand still or go back. Going back would break every search by time, and would reopen deadlines that have passed. [The design's page](../date-entries-by-a-quorum-of-clocks.md) has the other options. Retention and [cuts](money-cuts-stop-while-time-stands-still.md) go by the log's age, and carry on.

**Test.** `TestTwoClocksThatJumpAheadMisdateNoReceipt` and `TestAfterThreeClocksJumpedAheadTheTimeStandsStillUntilRealTimeCatchesUp`, in the simulator, show both sides.

**Cost.** None, since nothing has changed.
