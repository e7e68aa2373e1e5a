# In a cluster of three with full links, a follower that has paused stays far behind, and the next failure stops writes for over ten seconds

**Status: open.**

**How it showed.** The promise check's `promises/long-overload` broke P5 with three replicas, at d22cf1e. A follower was paused for 13 s. Fourteen seconds after it woke, the other follower was killed,
and no write was acknowledged for 12.4 s. Writes then resumed by themselves, and nothing was lost. Status had said throughout that no replica may fail. The simulator gives 15.9 s.

**The cause.** The overload fills the follower's link with the log's growth, so the follower gains nothing on its backlog. The quorum then needs that follower, and waits for the whole backlog.
A cluster of three never slows writes for a spare (`spareLimit` in `internal/flow/credit.go`), as [the guarantees](../../docs/guarantees.md#followers-that-lag) admit.

**What was tried.** An overload now [leaves a quarter of its pace](known-restarted-replica-never-votes-under-overload.md) to a follower that has paused, which makes the stop 13.7 s. Leaving it nearly half made the stop 10.5 s,
but broke `TestSparesThatReturnFarBehindCauseNoCliff`. Only slower writes can shorten the backlog. At three quarters of the follower's pace, a backlog of 13 s takes 52 s to work off, so a failure soon after a long pause would still be slow.

**The test,** expected to fail, is `TestWritesResumeSoonIfOneOfThreeFailsAfterAnotherHasPaused` in the simulator.
