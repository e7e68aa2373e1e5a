# After every replica's link has been slow, writes go on failing for 10 s once a quorum of seven is sound again, because only one candidate is tried every 3 s

**Status: open.**

**How it showed.** All seven replicas' links are slow, and then four are mended. A write that is sent 9.8 s later still fails.

**Cause.** `askForTrial` in `internal/health/succession.go` waits 3 s after each failed trial, so each replica that is still slow adds that time.

**Fix.** None has been tried yet. Try first a follower whose queues have lately improved, or do without trials.

**Test.** `TestAQuorumThatHasRecoveredIsFoundInTime` in the simulator, which is expected to fail: `scripts/known-bugs -v
known-recovered-quorum-found-late`.
