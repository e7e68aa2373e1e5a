# While an overload fills the links, a replica that was restarted for 3 s never regains its vote, although it is as fast as the others, and status gives no advice

**Status: open.**

**How it showed.** Five equal replicas are offered one and a half times what their links carry. A follower that is away for 3 s has no vote 90 s
later.

**Cause.** `returningRate` in `internal/flow/credit.go` slows the log for a returning replica only in proportion to the primary's capacity to execute.
When links are the bottleneck, that sets no limit.

**Fix.** None has been tried yet. Compare the replica's pace with the rate that the quorum achieves while writes are being refused.

**Test.** `TestARestartedReplicaRegainsItsVoteUnderOverload` in the simulator, which is expected to fail: `scripts/known-bugs -v
known-restarted-replica-never-votes-under-overload`.
