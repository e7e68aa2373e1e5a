# A distant replica could follow the stream for ever without a vote, as far behind as the primary's memory reaches

**Status: fixed.**

**How it showed.** A change to [the pull's window](known-restarted-replica-never-votes-under-overload.md) moved the timing of `TestADistantReplicaRegainsItsVote`. At a round trip of 300 ms, two points then had no vote after 30 s.
The replica had finished its pull, and stayed a constant 200 entries behind.

**Cause.** The primary ignored an acknowledgement of an entry that had left its memory. If the stream began near the oldest entry there, the first round trip never seemed to end. So the non-voter's window stayed at a quarter of a voter's,
and moved only as entries left memory. That needs a log which grows by more than this quarter in a round trip.

**Fix.** Such an acknowledgement now moves the stream on (`onProgress` in `internal/consensus/vsr/primary.go`). It counts toward no quorum, and gains no seat.

**Test.** `TestAStreamThatBeginsAtTheEdgeOfMemoryGainsOnTheLog`. Four of its ten timings fail without the fix.

**Cost.** None.

**Review.** An independent review found the fix safe: commits and reads count a separate record of acknowledgements, and a seat still needs an entry that is in memory.
