# With both holds and retention, a rebuild needs a link that outruns the segments, and not only the log

**Status: open.** It is what [the fix for holds](storage-holds-outrun-a-rebuild.md) leaves. It loses no write, and status says that the copy is falling behind.

**How it shows.** In the simulator, the load is holds of 16 legs, with 15 s of retention. A copy at 1.25 times the log's rate has not ended after 300 s. At 1.9 times it ends. Throttling does not cause this: only a thin link or `max_rate` does.

**Cause.** Segments grow 1.6 times as fast as the log, so a copy that follows the latest checkpoint never has them all. A pinned copy gives most of its link to the log, and the missing segments expire first.

**Why it is not fixed.** Let the log grow at L and the segments at H, let the link carry B, and let history last T. At best a copy pins with (H − B)T missing, and must fetch that at B − L within T.
So below (H + L)/2, which is 1.3 times the log's rate here, no order of fetching succeeds. Donors would have to keep expired segments, beyond the promised bound on their history.
Between (H + L)/2 and H, fetching oldest first from one checkpoint on should succeed. That was not built.

**Test.** `TestARebuildEndsAlthoughHoldsOutrunItAndExpire`, in `internal/testing/sim`, is expected to fail.

**Cost.** None, since nothing has changed.
