# A replica that restarted every few hours never finished scrubbing its id index

**Status: fixed.**

**How it showed.** It was an admitted limit of [scrubbing in rounds](../scrub-in-rounds-that-end.md). At 2 TB the index takes a fifth of a day's round, and each restart began that part again.

**The cause.** The scrubber's stored place covered only the segments.

**The fix.** It now includes the place in the index.

**The test** is `TestScrubbingResumesWithinTheIndex` in `internal/storage`.

**The cost.** The file `scrub` gains three numbers, which an earlier build ignores.
