# With all five replicas running, one fast clock and a brief pause get sound posts refused

**Status: fixed.** Found by an independent check of the clocks.

**How it showed.** One follower's wall clock is past a hold's deadline, and the primary pauses for 0.2 s. A post of that hold is then refused as `NOT_READY`, with `time_in_doubt`, which the Go client does not retry.
That was 3 to 31 of about 1,300 posts a run, when one write placed the hold and posted it. Nothing is lost, and a retry succeeds. Correct the clock.

Since c54f4251, which adds up a peer's gains, a stall of 0.2 s on two links does the same with no pause: 20 refusals in four runs, against one before.

**Cause.** After a pause, each peer's backlog of readings looks like a gain of over `MaxLead`, as it does after a suspension. `Clock.noteGain` then marks the peers that were read just before as outdated.
Until their next readings only three clocks count, so `Clock.Latest` takes the fastest, as [in a bare quorum](stall-one-wrong-clock-refuses-a-resolve.md).

**Attempt.** A backlog only makes up what the peer's clock seemed to lose during the pause. So a prototype counted a gain only beyond the peer's earlier losses. It passed the marked test and the package's other tests, and changed none of 100 simulated runs.
But losses also come from drift. With a monotonic clock that had run 1% fast for an hour, a suspension of 30 s went unnoticed, and the bound on the time was 30 s early. That would post an expired hold, and today's rule passes that case.

**Fix.** [The primary asks the clocks after a post arrives](../ask-the-clocks-after-a-post-arrives.md), and waits for more answers while the first three disagree. No reading is marked as outdated any more.

**Test.** `TestABriefPauseDoesNotLetOneFastClockOfFiveBoundTheTime`, in `internal/consensus/clock`, failed before. `TestOneFastClockAndAPauseOfThePrimaryRefuseNoPost`, in `internal/replica`, fails unless the primary waits for more answers.

**Cost.** Beside a wrong clock, a post may wait for the most distant member.
