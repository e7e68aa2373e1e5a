# With both holds and retention, a rebuild needed a link that outran the segments, and not only the log

**Status: fixed.** It is what [the fix for holds](storage-holds-outrun-a-rebuild.md) left, and was found while making that fix. It lost no write.

**How it showed.** In the simulator, the load is holds of 16 legs, with 15 s of retention. A copy at 1.25 times the log's rate has not ended after 300 s. At 1.9 times it ends. Throttling does not cause this: only a thin link or `max_rate` does.

**Cause.** Segments grow 1.6 times as fast as the log, so a copy that follows the latest checkpoint never has them all. A pinned copy gives most of its link to the log, and the missing segments expire first.

**Why no order of fetching could fix it.** Let the log grow at L and the segments at H, let the link carry B, and let history last T. At best a copy pins with (H − B)T missing, and must fetch that at B − L within T.
So below (H + L)/2, which is 1.3 times the log's rate here, no order of fetching succeeds. Donors would have to keep expired segments, beyond the promised bound on their history.
Between (H + L)/2 and H, fetching oldest first from one checkpoint on should succeed. That was not built.

**Fix.** A copy pins as soon as following stalls, and donors keep the segments that it lacks while they have room. If they have none, the primary slows the writes. See [the decision](../pin-when-following-stalls.md). The copy above ends in 194 s.

**Tests.** `TestARebuildEndsAlthoughHoldsOutrunItAndExpire` and `TestARebuildEndsAlthoughDonorsHaveNoRoomForExpiredSegments` in `internal/testing/sim`, and `TestALeaseKeepsTheSegmentsThatAreLackedUntilTheDiskIsTight`.
A test demanded that status call this copy falling behind, which is no longer true. `TestStatusGivesTheTrueTimeLeftOfARebuildUnderHoldsThatExpire` replaces it.

**Cost.** A donor may hold expired segments, until its room is down to one more headroom or it is crowded. Writes are never slowed below an eighth. So beside donors without room, history that grows over eight times as fast as the link can still outrun a copy, and status then says so.
Donors of a5bef346 keep no segments, and its primary slows no writes.
