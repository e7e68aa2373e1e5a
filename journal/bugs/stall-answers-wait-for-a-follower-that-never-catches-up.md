# If every running follower executed more slowly than the log grew, writes went on committing and none was answered

**Status: partly fixed.**

**How it showed.** In about one run of a hundred of the seeds' check of spares, status said that one replica of three may fail, and then no write was answered for five seconds. The follower that was left executed slowly.

**Cause.** An answer now [waits until a second replica has executed its entry](protocol-flipped-bit-gives-wrong-receipt.md). But no commit waits for a follower's execution, and replication credit slows writes only for a spare.
So the follower fell ever further behind, and every answer expired.

**Fix.** The primary proposes nothing while every follower that is working is more than 0.3 s behind its own execution (`awaitsWitness` in `internal/replica/sequencer.go`). Followers that have stalled stop nothing.
One follower must also report that its execution is late. Without that condition, a primary with a thin link stopped proposing, and was replaced too late (seed 390).

**Test.** `TestTheLogWaitsForTheOnlyFollowersExecution` in the simulator, and the mutant `log-outruns-every-follower`. Beside a faster follower, as in
`TestWritesAreAnsweredAtThePaceOfTheOnlyFollowersExecution`, admission control is enough. The seeds' check of spares, run alone, failed 6 times in 1,000 without the fix, and never with it.

**Cost.** Writes go no faster than the fastest follower executes them, and at that limit they go in bursts. In the second test, a quarter of the answers take between 1 and 1.5 s.

**Review.** An independent review wrote the first test, and found what remains.

**What remains.** When a wait ends, the primary proposes a whole window, which it has earned by its own execution. If the follower needs longer for that than an answer is held, the writes commit and end as unknown.
In the simulator no write is answered beside a follower that executes 16 KB/s, and `TestWritesAreAnsweredBesideAFollowerThatBarelyExecutes` is expected to fail. At 110 KB/s, under ten times that load, answers stop for seconds at a time.
Before answers were compared, such a follower held up nothing. Earning the window by confirmed entries might fix it, and has not been tried.
