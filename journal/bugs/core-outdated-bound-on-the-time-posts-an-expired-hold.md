# In a bare quorum, an outdated bound on the time lets an expired hold be posted

**Status: fixed.** The primary judges from cluster version 6. [Version 5 guards less.](core-version-5-judges-a-post-only-on-arrival.md)

**How it showed.** An independent check of the clocks stopped two replicas of five, and suspended a third for 30 s, clocks included. That replica then posted a hold 17 s late. The same happened after three clocks had booted slow and two were corrected.

**Cause.** A replica remembers a time that f+1 clocks had not reached, and advances that bound by its monotonic clock. The bound is too low after a suspension, or once the clocks that vouched for it have stepped forward.

**Fix.** One rule replaces the remembered bound and the check on arrival: *the primary judges a post as it dates the entry, by the clocks that it hears then.*
If the time may be later than the entry's, the primary refuses a batch with posts, unless the batch names their earliest deadline and that is later still (`internal/replica/gateway/posts.go`).
The gateway sends the batch's other writes again at once. It looks up the holds of each refused write, and sends that write once more with its deadline. A post of an unknown hold is refused, since another request may yet make that hold.

The rule also covers a post that is delayed, one that overlaps the making of its hold, and one whose gateway hears more clocks than the primary.

| Option | Why not |
|---|---|
| Drop the bound when a peer's monotonic clock runs ahead, or most clocks step forward | Three machines can be suspended together, and one corrected first. That looks just like one clock that jumps ahead. |
| The primary reads the holds itself | Its loop would wait for execution, and would miss holds in entries that have not run. |

**Test.** `TestASuspendedMachineDoesNotUnderestimateTheTime`, `TestCorrectedClocksLetNoExpiredHoldBePosted`, and `deadlines_primary_test.go` in `internal/replica`. The scripts for real processes were not run again.

**Cost.** A clock that jumps ahead in a bare quorum now [holds up posts](stall-one-wrong-clock-refuses-a-resolve.md), even if all five agreed earlier. While the clocks disagree, a write with posts takes two more round trips, and the writes batched with it one more.
Two messages gain a field at version 6.

**Gaps in the first fix.** [A suspended primary](core-suspended-primary-posts-an-expired-hold.md) took its old readings for fresh ones.
And a write with a new hold and its post was judged by that hold's deadline, although another request could make an overdue hold with the same id just after the look-up. That hold was then posted.
Such a write is now refused while the clocks disagree, like any post of an unknown hold (`TestAHoldInAPostsWriteDoesNotVouchForARivalWithItsID`).
