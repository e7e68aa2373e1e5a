# The whole promise check, on one commit: no write was lost, and 11 of 193 runs broke a promise

**Status: superseded.** The code has changed since, and [later checks](../README.md#checks-of-the-promises) followed.

`scripts/promise-check` ran from start to end at e077a522. It had never finished on one commit before. Its 201 runs took 76 minutes on 32 cores.
The machine was not idle: builds, tests and simulations ran beside the check at idle priority, and [the outside checker](verdicts-on-the-promises.md) at normal priority.

The 193 runs that plant no fault acknowledged over 550 million writes, and lost none. Of those runs, 182 passed.

| Runs that failed | What broke | Cause |
|---|---|---|
| `hostile/bad-memory`, seed 2 | P2: a tail got one corrupted record. | [A new bug](../bugs/storage-flip-after-check-reaches-a-tail.md), since fixed. |
| `retry-storm-stock` | One site's clients never recovered from the surge, and its replica served no read at the end. | [The clients' resends filled their link](../bugs/stall-stock-clients-fill-their-link-with-resends.md). Partly fixed. |
| `promises/long-darkness` with three and seven replicas, `power-cut` with and without watermarks, `second-failure`, `worst-restart`, `promises/three-in-a-crowd` | P5: restarts took 10 to 20 s. | [Slow memory, and fixes that had slowed restarts](../bugs/promise-restart-outlasts-p5-on-slow-memory.md). Partly fixed. |
| `rolling-upgrade`, `rolling-wipe` | Writes were refused for want of space. In `rolling-upgrade` they stopped for 13 s. | The machine's disk really was full, since the check's own files had reached 72 GB. Its page had asked for 60 GB, and now asks for 80. Unused preloads were deleted by hand from then on. |

Seven of the eight planted faults were caught. `planted/read-before-execution` was missed, because [its case was too short](../bugs/checks-planted-stale-read-is-caught-by-luck.md). It has been replaced.

`lagging-spare`, `hostile/full-disks` and `standby` had each [failed once on a starved machine](checks-after-the-last-fixes.md#failures-that-were-seen-once-and-not-traced), the last only with `--small`. All three passed here, which does not explain those failures.

## The failed cases, after the fixes

Each failed case ran once more, with the last product code (that of dc055ed2), on the same busy machine. The other cases were not repeated, so **the whole check has not run on the last code.**

| Runs | Result |
|---|---|
| `hostile/bad-memory` with both seeds, `retry-storm-stock` | Passed. Both failures had depended on timing, so the fixes' own tests are the better evidence. |
| `rolling-upgrade`, `rolling-wipe` | Passed, with room on the disk. |
| `second-failure`, `worst-restart`, `promises/three-in-a-crowd` | Passed. |
| `promises/long-darkness` with three and seven replicas, `power-cut` with and without watermarks | **Broke P5 again,** by restarts of 12 to 26 s. No write was lost. On an idle machine that keeps its memory, `long-darkness` with seven replicas [passed in all six runs](../cost-of-the-fixes.md#restarts) with the fixes. |
| `planted/read-before-execution`, as replaced | Caught. Someone who did not write the replacement judged it stricter: it only has more pauses and more calls. |
