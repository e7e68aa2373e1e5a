# In a bare quorum, an outdated bound on the time lets an expired hold be posted

**Status: open.**

**How it showed.** An independent check of the clocks stopped two replicas of five, and suspended a third for 30 s, clocks included. That replica then posted a hold 17 s late. The same happened after three clocks had booted slow and two were corrected.

**Cause.** A replica remembers a time that f+1 clocks had not reached, and advances that bound by its monotonic clock. The bound is too low after a suspension, or once the clocks that vouched for it have stepped forward.

**Fix to try.** Drop the bound if a peer's monotonic clock outruns this one, or if most of the clocks that are heard step forward.

**Test.** `TestASuspendedMachineDoesNotUnderestimateTheTime` and `TestCorrectedClocksLetNoExpiredHoldBePosted` are expected to fail.

**Cost.** None yet.
