# While an overload fills the links, a replica that was restarted for 3 s never regains its vote, although it is as fast as the others, and status gives no advice

**Status: fixed.**

**How it showed.** Five equal replicas are offered one and a half times what their links carry. A follower that is away for 3 s has no vote 90 s
later.

**Cause.** `returningRate` in `internal/replica/flow/credit.go` slowed the log for a returning replica only in proportion to the primary's capacity to execute.
When links are the bottleneck, that set no limit.

**Fix.** Once writes have queued at the primary for two seconds while some gateway is busy, the log's rate is taken for the cluster's capacity, whatever the bottleneck is (`internal/replica/flow/overload.go`).
The log then grows at three quarters of the returning replica's pace, but at no less than 54% of that capacity. Status says that writes are slowed, and for which replica.

A first version used the formula for execution, which gives no help below half of the capacity. A replica's pace is often that low while it pulls, so the help came and went, and the vote took 78 s.
It is now enough that the replica has shown half of the capacity in about the last 30 s.

**Test.** `TestARestartedReplicaRegainsItsVoteUnderOverload` in the simulator, and the mutant `overload-leaves-no-time`. The replica votes after 18 s on links of 4 Mbit/s.

**Cost.** During an overload, clients lose between a quarter and 46% of the throughput until the replica is level. That holds for a whole rebuild too. A cluster that is not overloaded loses nothing.
A replica that keeps restarting, or never gets level, costs that much for as long as the overload lasts.

**A second cause.** An independent review found that with `FlightBytes` and `WindowBytes` at 200 KiB, the replica still had no vote after 250 s. Those settings only changed the timing.
The cause was congestion collapse in the replica's own pull. Its window follows its rate, and that rate is at least `min_rate`, which was eight times what the link carried. Polls take turns with the data, so they saw no queue,
and the rate grew further. Replies then queued for eight seconds, their requests timed out and were repeated, and up to two thirds of what arrived was duplicates.

**Its fix,** in `internal/replica/rebuild/rate/window.go`.

- A reply that takes a timeout longer than the rate and the round trip explain shrinks the window by one request, down to two. The rate does not grow meanwhile.
- A request that times out shrinks the window to two, as in TCP. Each prompt reply adds one. No request times out within two round trips.
- The primary takes a pulling replica's pace to be at most the rate at which it fetches. A burst from the reorder buffer used to lift the limit on writes.

**Its tests.** `TestARestartedReplicaRegainsItsVoteOnThinLinksWithLargeWindows`, and three tests in `window_test.go`. With windows from the default to 300 KiB, an absence of 3 s now costs 18 to 31 s,
and one of 10 s costs about 60 s, where it had cost 100 s at best.

**Its cost.** After a donor has stalled, a copy needs up to six round trips to fill its window again. A rebuild of 1 GB over 1 Gbit/s took 13.9 s with the fix and 15.3 s without, in one run each on a busy machine.

**Review.** An independent review found that the new window took every stall of a donor, or of its connection, for a queue. In the model of a path, with a round trip of 80 ms and a stall of 0.4 s in every 2 s, a copy's share of the link
fell from 73% to 40%, so it no longer gained on a log that took half. Other points lost three quarters of their speed. A late reply now shrinks the window only if replies also come at under half of the rate, as they do on a thin link.
The replies that follow a stall come at the rate, and reopen it. The share is now 69%, and no point of that comparison is more than a fifth below the old window. `TestACopyGainsOnTheLogAlthoughADistantDonorOftenStalls` fails without this.
