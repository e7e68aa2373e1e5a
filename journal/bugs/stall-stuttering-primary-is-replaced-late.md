# A primary that runs only for moments between pauses may be replaced late, and writes fail until it is

**Status: open.**

**How it showed.** An independent check stopped the primary for 402 ms and let it run for 39 ms, over and over, on a heavily loaded machine (`blackbox/run -seed 9709 -only stutter`).
It was still the primary after 7 s, and 20 of 64 writes failed after the promised 5 s. The simulator shows the same with 15 to 20 ms of jitter on every link.

**Cause.** Jitter makes the election timeout longer than the pauses, so only the progress monitor can replace the primary. It counts a turn of the loop as crawling only from 450 ms, and only at the one tick that follows the pause.
A successor's trial that passes at any other tick finds no reason to hand over, and is forgotten. What is left is the check of the links, which succeeds by chance.

That gap is old, but [the fix for the dates of entries](clock-stalled-primary-dates-entries-early.md) made it cost more. After each pause of over 400 ms, the primary proposes nothing until a quorum has answered it.
If it is paused again before that, it must ask again, so it may propose nothing at all. In 112 simulated runs, with pauses of 380 to 500 ms:

| Build | Runs with no new primary after 5 s | Runs with a failed write after 5 s | Such writes |
|---|---|---|---|
| Before that fix, at 5bd3f7e1 | 36 | 9 | 57 |
| With it, at cc31c191 | 11 | 7 | 222 |
| The same, without the wait for a quorum | 24 | 6 | 30 |

The wait stays, because without it receipts have wrong times.

**What was tried.** If a turn counts as crawling from 300 ms, and for 100 ms afterwards, all 112 runs replace the primary within 2.3 s, and no late write fails.
That has not been tested where [every replica is short of processors](stall-overload-deposes-every-slow-primary.md), and it may depose more primaries there.

**Test.** `TestNoLateWriteFailsBesideAPrimaryThatRunsOnlyForMoments` in the simulator, which is expected to fail: `scripts/known-bugs -v stall-stuttering-primary-is-replaced-late`. Of its 28 cases 9 fail, and 2 did at 5bd3f7e1.
