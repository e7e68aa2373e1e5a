# A rebuild never ended while history expired sooner than a segment could be fetched

**Status: fixed.**

**How it showed.** It was [an admitted limit](../receiver-driven-rebuild.md#limits), which an independent review ran in the rebuild's test network. All of history lasted 160 ms, the round trip was 80 ms, and the link was
ten times as fast as the log. The copy lost its target about 200 times in a minute. With 0.8 s of history, a round trip of 140 ms and a barely sufficient link, one of two copies did not end either.
That breaks the promise that a rebuild ends although its checkpoints are compacted away. Nothing is lost, and the copy goes on trying.

**The cause.** A checkpoint can be installed only with all its segments. A donor's lease kept the balances, but no segment. The receiver needs a poll, the manifest, a table and the chunks, which is four round trips.

**Fix.** A new lease keeps its checkpoint's segments too, for 2 s, and renewals do not prolong that. A donor whose disk is low or full gives them up at once, so they need no place in the headroom.

**Tests.** `TestACopyEndsThoughSegmentsExpireBeforeTheyCanBeFetched` and `TestALeaseKeepsSegmentsOnlyBrieflyAndOnlyOnADiskWithRoom` in `internal/replica/rebuild`, and `TestALeaseCanKeepSegmentsThatHaveBeenThinned` for the real store.

**Cost.** During a copy, a donor may free expired history 2 s later.
