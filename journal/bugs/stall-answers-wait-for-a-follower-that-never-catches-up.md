# If every running follower executed more slowly than the log grew, writes went on committing and none was answered

**Status: fixed.**

**How it showed.** In about one run of a hundred of the seeds' check of spares, status said that one replica of three may fail, and then no write was answered for five seconds. The follower that was left executed slowly.

**Cause.** An answer now [waits until a second replica has executed its entry](protocol-flipped-bit-gives-wrong-receipt.md). But no commit waits for a follower's execution, and replication credit slows writes only for a spare.
So the follower fell ever further behind, and every answer expired.

**Fix.** The primary proposes nothing while every follower that is working is more than 0.3 s behind its own execution (`awaitsWitness` in `internal/replica/sequencer.go`). Followers that have stalled stop nothing, unless [history has a limit on size](protocol-history-expires-while-nobody-is-answered.md).
One follower must also report that its execution is late. Without that condition, a primary with a thin link stopped proposing, and was replaced too late (seed 390).

**Test.** `TestTheLogWaitsForTheOnlyFollowersExecution` in the simulator, and the mutant `log-outruns-every-follower`. Beside a faster follower, as in
`TestWritesAreAnsweredAtThePaceOfTheOnlyFollowersExecution`, admission control is enough. The seeds' check of spares, run alone, failed 6 times in 1,000 without the fix, and never with it.

**The window after a wait.** An independent review wrote the first test, and found that the wait was not enough. When it ended, the primary proposed a whole window, which it had earned by its own execution.
A follower that executed 16 KB/s needed longer for that than an answer is held, so no write was ever answered. At 110 KB/s, under ten times that load, answers stopped for seconds at a time.

Once answers nearly expire during a wait, the window is now also earned by confirmed entries, in a slow start from 2 KiB (`internal/replica/witnesswindow.go`). That limit lapses once it has held nothing back for 4 s.
`TestWritesAreAnsweredBesideAFollowerThatBarelyExecutes` passes as it stood, and catches the mutant `slow-witness-gets-a-whole-window`. These are the writes of 1 KiB in 20 simulated seconds, after the first four:

| The follower executes, a second | Offered, a second | Answered, before | Unknown, before | Answered, after | Unknown, after |
|---|---|---|---|---|---|
| 15 | 50 | 0 | 272 | 254 | 12 |
| 100 | 1,000 | 776 | 1,282 | 1,726 | 172 |
| 500 | 2,000 | 7,712 | 844 | 9,092 | 248 |

Our first version began that slow start at every wait. Beside a follower whose every job took 0.4 s, whatever its size, it cut the answers from 350 a second to 7.
So the window now begins only when answers nearly expire, and is given up for 30 s if no confirmation is prompt for 4 s. `TestNoSmallWindowLastsBesideAFollowerWhoseEveryJobIsSlow` shows that.

**Cost.**

- Writes go no faster than the fastest follower executes them, and at that limit many answers take between 1 and 2 s. Before answers were compared, such a follower held up nothing.
- A batch that takes the follower over 2 s by itself always ends as unknown.
- If each job of the only follower takes half a second or more, each trial of the window leaves few writes answered for about 5 s.
  Where status had counted that follower as a spare, the longest gap between answers was 4.9 s.

**Review.** An independent review of the window found three faults, each of which now has a test that failed before.

- *It outlived its cause in a distant cluster.* With round trips of 240 ms, the network alone used up the half second, so the window never grew back, and a healthy cluster refused a quarter of its load.
  Time on the network no longer counts, and a confirmation that needed no more than that earns three times its size. All the load is served within 4 s (`TestADistantClusterIsNotThrottledOnceItsFollowersExecuteAgain`).
- *It could not shrink* if a whole window was confirmed at once, as happens at round trips of 100 ms. So it was given up, and four answers in five expired.
  A slow confirmation now earns nothing (`TestWritesAreAnsweredBesideDistantFollowersThatExecuteSlowly`).
- *Every short wait began the slow start again.* Followers that took 0.2 s for each job, and had carried all of the load, stayed at 40% of it. At 0.3 s they stayed at 2%.
  Now only answers that nearly expire do that (`TestShortWaitsForExecutionKeepNoSmallWindowInForce`).

At round trips of 400 ms, the slow start still takes about 8 s.

**The count of spares.** What was proposed before the window began must still be executed, and meanwhile every write ends as unknown or is refused. A follower that executes 15 writes a second keeps up with a trickle,
so status counted it as a spare. If the other follower then failed under a sudden load of 500, no write was answered for 10.6 s, where status promises 5 s. At 60 writes a second the gap is 2.2 s.
Each job is now timed, and [such a follower is unproven](../spares-need-evidence.md) (`TestStatusKeepsItsWordBesideASpareThatBarelyExecutes`). A cluster with no writes at all gives nothing to time. A window that was always in force might close the gap itself, but would put every burst of a healthy cluster through a slow start.

**Later.** [One window](../one-window.md), which is always in force, replaced the wait and both windows. The tests on this page are unchanged.
