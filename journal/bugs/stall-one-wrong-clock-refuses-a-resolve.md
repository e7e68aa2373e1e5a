# In a bare quorum, one wrong clock can keep a hold from being resolved

**Status: open.** Found by [a review of the tests](../checks/second-review-of-the-tests-for-version-6.md).

**How it shows.** Three replicas of five restart, one with a clock that is an hour fast. The post of a hold that has nine minutes left is refused as `NOT_READY`.
The guarantees say that no disagreement between clocks stops a commit. Correct the clock, or start a fourth member.

**Cause.** It is the price of [not posting an expired hold beside a slow clock](core-slow-clock-posts-an-expired-hold.md).

**Why it is not fixed.** Among three clocks, one that is fast looks just like two that are slow. The hold is open in the first case and has expired in the second, so any receipt is wrong in one of them.

**Test.** `TestOneFastClockInABareQuorumStopsNoPostOfAHold`, in `internal/replica`, is expected to fail.

**Cost.** None, since nothing has changed.

The Go client of e27a0155 resends the whole batch, so the refusal also fails the other calls in that batch. A void is refused too, although it frees the money whichever clock is right.
