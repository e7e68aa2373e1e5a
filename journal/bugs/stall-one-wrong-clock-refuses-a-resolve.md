# In a bare quorum, one wrong clock can keep a hold from being resolved

**Status: partly fixed.** A void is no longer refused. Found by [a review of the tests](../checks/second-review-of-the-tests-for-version-6.md).

**How it shows.** Three replicas of five restart, one with a clock that is an hour fast. The post of a hold that has nine minutes left is refused as `NOT_READY`.
So is a write that makes a hold and posts it, whatever the deadline.
The guarantees say that no disagreement between clocks stops a commit. Correct the clock, or start a fourth member.

**Cause.** It is the price of [not posting an expired hold beside a slow clock](core-slow-clock-posts-an-expired-hold.md).

**Why it is not fixed.** Among three clocks, one that is fast looks just like two that are slow. The hold is open in the first case and has expired in the second, so any receipt is wrong in one of them.

What the clocks showed earlier does not help: a clock that jumps ahead looks just like the first to be corrected on three machines that were suspended together.

**Test.** `TestAHoldIsVoidedWhateverTheClocksSay` passes. `TestOneFastClockInABareQuorumStopsNoPostOfAHold` and `TestAClockThatIsKnownToBeFastHoldsUpNoPost`, in `internal/replica`, are expected to fail.
The latter passed until [the remembered bound](core-outdated-bound-on-the-time-posts-an-expired-hold.md) was removed.

**Cost.** Beside a slow clock, an overdue hold can end as voided, and not as expired. Both free the money.

The Go client of e27a0155 resends the whole batch, so the refusal of a post also fails the other calls in that batch. A response has either one failure or a final receipt for every operation, so a replica cannot refuse the post alone.
