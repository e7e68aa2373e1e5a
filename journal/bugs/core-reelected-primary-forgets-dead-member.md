# A primary that was elected again forgot how long a member had been dead, so that member blocked a cold start

**Status: fixed.** An independent check of the core found it.

**How it showed.** A member died. After 40 s the links failed for a second, and the same primary won the election. At 85 s the power failed. The member still had its seat, no standby had taken its place, and the restart awaited it.

**Cause.** A new primary went on from the silences in the last heartbeat that it had received, and a primary receives none. The wait to swap out a member that runs but does not vote had the same fault: it began again with every view.

The simulator missed it because no check bounded the time until a vacancy, and the script for [the earlier bug](default-new-primary-restarts-vacate.md) always changed the primary.

**Fix.** A primary that steps down keeps its counts, as of the moment at which it lost its quorum (`keepSilences` in `internal/consensus/vsr/silence.go`). The time without a vote is counted and passed on in the same way.
The specification allows a vacancy or a swap at any time, so it needs no change.

**Test.** `TestAReelectedPrimaryGoesOnCountingASilence` and `TestElectionsDoNotPostponeTheSwapOfAMemberThatDoesNotVote`. `TestAPrimaryDoesNotCountItsOwnPauseAsSilence` guards against counting too much.

**Cost.** Heartbeats have one more field while a member of a cluster with standbys does not vote.

**In random runs.** A tenth of the seeds now demand a vacancy amid repeated elections. Without the fix, 1 of the first 1,000 seeds fails.
