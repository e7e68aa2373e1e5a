# While an overload fills the links, a replica that was restarted for 3 s never regains its vote, although it is as fast as the others, and status gives no advice

**Status: partly fixed.**

**How it showed.** Five equal replicas are offered one and a half times what their links carry. A follower that is away for 3 s has no vote 90 s
later.

**Cause.** `returningRate` in `internal/flow/credit.go` slowed the log for a returning replica only in proportion to the primary's capacity to execute.
When links are the bottleneck, that set no limit.

**Fix.** Once writes have queued at the primary for two seconds while some gateway is busy, the log's rate is taken for the cluster's capacity, whatever the bottleneck is (`internal/flow/overload.go`).
The log then grows at three quarters of the returning replica's pace, but at no less than 54% of that capacity. Status says that writes are slowed, and for which replica.

A first version used the formula for execution, which gives no help below half of the capacity. A replica's pace is often that low while it pulls, so the help came and went, and the vote took 78 s.
It is now enough that the replica has shown half of the capacity in about the last 30 s.

**Test.** `TestARestartedReplicaRegainsItsVoteUnderOverload` in the simulator, and the mutant `overload-leaves-no-time`. The replica votes after 40 s on links of 4 Mbit/s, and after 14 s on links of 18 Mbit/s.

**Cost.** During an overload, clients lose between a quarter and 46% of the throughput until the replica is level. That holds for a whole rebuild too. A cluster that is not overloaded loses nothing.
A replica that keeps restarting, or never gets level, costs that much for as long as the overload lasts.

**Review.** An independent review measured longer absences on links of 4 Mbit/s. After 10 s away the vote takes 100 s, and after 30 s away it takes 210 s.

**What remains.** On those links, with both `FlightBytes` and `WindowBytes` at 200 KiB, the replica has no vote after 250 s, although writes are slowed for most of that time. With only one of them so large, it votes within 35 s.
The cause has not been traced. `TestARestartedReplicaRegainsItsVoteOnThinLinksWithLargeWindows` is expected to fail. Status says for which replica writes are slowed.
