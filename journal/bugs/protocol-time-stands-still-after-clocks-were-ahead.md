# After most clocks were ahead, holds have expired early, and the time on receipts stands still

**Status: partly fixed.** A running cluster is cured. One that starts under wrong clocks is not. No write is lost.

**Found by** a review of the documented limits. A later review pointed out that three wrong clocks can be one fault: a bad time server.

**How it showed.** If three clocks stepped a day ahead, every hold with a deadline in that day expired. After the correction, receipts stayed ahead for that day.

**Cause.** The log's time followed any time that f+1 wall clocks had reached, and never goes back.

**Fix.** A time server can step a wall clock, but no monotonic clock. So a wall clock that steps ahead by over a minute counts as if it had not, and its readings say by how much it has stepped.
Lower bounds on the time, which date entries and expire holds, use the clocks without such steps. Upper bounds use the clocks as they are, so a post whose deadline lies between the two is refused for now, and never declined.
A step is believed if the machine has slept for that long, or if the cluster's time or f other clocks have reached it. So restarting the replicas in turn confirms a step that was right.

| Tried | Result |
|---|---|
| Compare the clocks with the holdover clocks alone | Rejected on paper. After a cold start beside one slow clock, the holdover is slow, and the right time would look like a step for ever. |
| Believe a step that any one clock has reached | Rejected on paper. One restart under the bad server would confirm it. |
| Guard every process from its first reading | `TestSlowClocksInABareQuorumLetNoExpiredHoldBePosted` failed: two slow clocks of three could not be corrected. The guard now begins once f+1 clocks have agreed. |

**What remains, and why.** A new process has no earlier reading. To a cluster that starts with its clocks a day ahead, the files and the messages are those of an outage of a day, after which holds must expire.
Two restarts among five are believed too, since an operator needs some way to confirm a step. A server that slews the clocks moves the monotonic clocks with them, and is not seen either. Going back afterwards would break every search by time, and reopen deadlines.
The like holds for [one slow clock in a bare quorum](core-slow-clock-posts-an-expired-hold.md), which looks just like two fast ones, and dates receipts late.

**Test.** `TestABadTimeServerExpiresNoHold` in `internal/replica`, `step_test.go` in `internal/consensus/clock`, and `TestAStepOfEveryClockMisdatesNoReceipt` in the simulator.
`TestAColdStartWithEveryClockAheadMisdatesNoReceipt` there is expected to fail. `TestAJumpOfAllClocksMovesOnlyTheClusterTime` demanded that a step of a day be followed, and now makes a step of 30 s.

**Cost.** One optional field in a reading, which a5bef346 ignores. If most clocks were slow by over a minute and are stepped to the right time, receipts stay late until two replicas have restarted. Status says so.
