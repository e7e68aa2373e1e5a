# After a cold start of a bare quorum, one slow clock let an expired hold be posted

**Status: fixed.** The limits are below.

**Found by** an independent check of wrong clocks.

**How it showed.** Three replicas of five restarted, one with a clock an hour slow. A post that was sent 16 s after the hold's deadline was applied.

**Cause.** The log's time is a time that f+1 clocks have reached, which among three is the slowest. Such a lower bound shows that a deadline has passed. It was also taken to show that a deadline is still to come.

**Fix.** The time of day is now an interval. Its upper end, `Clock.Latest`, is a time that f+1 clocks have not passed, carried forward by the monotonic clock. A replica refuses a write that resolves an open hold whose deadline is inside the interval.
The failure is `NOT_READY` with `time_in_doubt`, and the Go client sends the batch's other calls again by themselves. [Certificates](core-replica-with-a-slow-clock-says-ready-and-denies-all.md) go by the same interval. No outcome or stored byte changes.

| Option | Why not |
|---|---|
| Date entries by the middle of the three clocks | Two fast clocks look just like one slow clock. They would move the log's time ahead for good, and expire holds early. For the same reason, no answer but a refusal is right in both cases. |
| Refuse all writes while the clocks disagree | A broken time service would stop payments. |
| Refuse at the primary | It sees batches that mix many clients' requests. |

**Limits.** That fix judged a request on arrival. From cluster version 6, [the primary judges it](core-outdated-bound-on-the-time-posts-an-expired-hold.md), and carries no bound forward. Receipts are still dated late, and overdue holds keep their money, until the clock is corrected or a fourth member returns.

**Test.** `deadlines_test.go` in `internal/replica`, and `TestAHoldInDoubtSparesTheOtherCallsOfTheBatch` in `client`. The first script waits for a receipt that now does not come. A copy of it that expects the refusal gets `HOLD_EXPIRED` once the clock is corrected.

**Cost.** A disagreement of clocks can now delay one kind of commit. That includes a sound post beside one *fast* clock, if the replica has heard only a bare quorum since its start. While the interval is open, a write with resolves takes one more round trip.

**Gaps in the first fix.** An independent check found that the retry of a committed hold with its post was refused (`TestTheRetryOfAHoldWithItsPostIsAnsweredWhateverTheClocksSay`),
and that a replica which heard too few clocks took those for a bound (`TestFewerClocksThanAQuorumDoNotBoundTheTime`). Both are fixed.
