# A primary that runs only for moments between pauses may be replaced late, and writes fail until it is

**Status: partly fixed.**

**How it showed.** An independent check stopped the primary for 402 ms and let it run for 39 ms, over and over, on a heavily loaded machine (`blackbox/run -seed 9709 -only stutter`).
It was still the primary after 7 s, and 20 of 64 writes failed after the promised 5 s. The simulator shows the same with 15 to 20 ms of jitter on every link.

**Cause.** Jitter makes the election timeout longer than the pauses, so only the progress monitor can replace the primary. It counted a turn of the loop as crawling only from 450 ms, and only at the one tick that followed the pause.
A successor's trial that passed at any other tick found no reason to hand over, and was forgotten. What was left was the check of the links, which succeeds by chance.

That gap is old, but [the fix for the dates of entries](clock-stalled-primary-dates-entries-early.md) made it cost more. After each pause of over 400 ms, the primary proposes nothing until a quorum has answered it.
If it is paused again before that, it must ask again, so it may propose nothing at all. In 112 simulated runs, with pauses of 380 to 500 ms:

| Build | Runs with no new primary after 5 s | Runs with a failed write after 5 s | Such writes |
|---|---|---|---|
| Before that fix, at 5bd3f7e1 | 36 | 9 | 57 |
| With it, at cc31c191 | 11 | 7 | 222 |
| The same, without the wait for a quorum | 24 | 6 | 30 |

The wait stays, because without it receipts have wrong times.

**Fix.** A turn counts as crawling from 400 ms, and stays a reason to hand over for 100 ms afterwards. The verdict on execution must still hold, and the successor must still pass its trial.
All 84 of those runs with pauses of over 400 ms now replace the primary in about 2.3 s or less, and no late write fails.

**Test.** `TestNoLateWriteFailsBesideAPrimaryThatRunsOnlyForMoments` in the simulator. Without the fix 9 of its 28 cases fail, and 2 did at 5bd3f7e1.

**Cost.** A replica whose loop stalls for 400 to 450 ms three times in close succession is now called slow, and sends its clients away for a while.

**What remains.** With shorter pauses the primary may still stay. It goes on committing, but under heavy jitter a write can take just over a second.
`TestNoLateWriteFailsBesideAPrimaryWithManyShorterPauses` is expected to fail: `scripts/known-bugs -v stall-stuttering-primary-is-replaced-late`.
A limit of 300 ms replaced the primary in all 112 runs. It was not kept, because it is untested where [every replica is short of processors](stall-overload-deposes-every-slow-primary.md).
[An independent check](../checks/verdicts-on-the-promises.md#a-stuttering-primary) reran seed 9709 after the fix, and it passed. Another seed, with pauses of 359 ms, showed this remainder on real processes.

**Why shorter pauses go unnoticed.** Below the limit for crawling, a late loop is blamed only if its execution is three times as busy as a quorum's (`executionCheck` in `internal/replica/health/pace.go`).
A paused process starts no job, so under a light load it seems as idle as its peers. Seed 2068 of [the random faults](stall-random-grey-faults-outlast-five-seconds.md) has the same cause at a follower.

**What was tried.** Both rules apply to a turn of over 235 ms, at which a write's four waits for the loop exceed the monitor's patience.

| Rule | Cases of the marked test that fail | Seed 2068 | `TestAnOverloadOfEveryProcessorChangesNoPrimary` |
|---|---|---|---|
| None | 3 of 28 | Misses | Passes |
| Such a turn counts as busy time. | 0, and 0 of 56 more with pauses of 150 to 359 ms | In time | Fails: the primary is replaced |
| Such a turn counts as crawling if a quorum's execution is under 5% busy. | 0 | In time | Passes |

The first cannot tell a pause from a turn that is long because a primary has more to send. The second is the fix left to try, although it helps only under a light load.
It was not kept, because it has not been through the sweep and the score of grey faults. To tell a pause from work under any load, the monitor would need a measure from outside the loop, such as the gaps between the watchdog's checks.
