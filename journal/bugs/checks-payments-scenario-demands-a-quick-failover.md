# The small run of the payments scenario failed on a busy machine, because a required target measured speed

**Status: fixed.**

**How it showed.** An independent check saw `TestRuns/payments` miss a required target on 4 cores, and did not record which.

**Cause.** The test was wrong. The phase `two_down` must have a commit, and in a small run it was just the second second after the primary's death. Small runs allow a failover ten seconds.
With one follower paused for those two seconds, the run kept every promise and missed a target. The other target had little slack too: it needs an amendment, and a small run applied two.

**Fix.** The phase now also waits for 20 receipts, with both replicas still out. The check of progress bounds that wait. A small run has five times the share of amendments.

**Test.** With the same pause, the run now passes.

**Cost.** None.
