# After every replica's link has been slow, writes go on failing for 7 s or more once a quorum of seven is sound again, because only one candidate is tried every 3 s

**Status: open.**

**How it showed.** All seven replicas' links are slow, and then four are mended. A write that is sent 9.8 s later still fails.

After other fixes, that choice of four recovers in 0.5 s, but only by the order of the trials. Of all 35 choices, 30 take at most 0.6 s and four take 3.5 s.
One takes 6.7 s, against the promised 5 s. Only one moment of mending was tried, so another may take longer.

**Cause.** `askForTrial` in `internal/health/succession.go` waits 3 s after each failed trial, so each replica that is still slow adds that time.

**Fix.** None has been tried yet. Try first a follower whose queues have lately improved, or do without trials.

**Test.** `TestAQuorumThatHasRecoveredIsFoundInTime` in the simulator mends each run of four neighbours in turn, and is expected to fail: `scripts/known-bugs -v
known-recovered-quorum-found-late`.
