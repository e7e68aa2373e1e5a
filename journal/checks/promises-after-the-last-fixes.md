# The promises at 672e5852, after nearly the last fixes

**Status: superseded.** The code has changed since, and [later checks](../README.md#checks-of-the-promises) followed.

An independent check ran these at 672e5852, with no episode skipped, at load averages near 200 on 32 processors. No failed run was repeated. Nothing new was found in ledgerlog, and only the known fork lost writes.

| Runs | Episodes | Faults | Writes acknowledged | Reads | Rules that failed |
|---|---|---|---|---|---|
| `-every`, seeds 10301 to 10306 | 400 | 1,702 | 687,993 | 409,129 | None |
| `-every -seed 10307`, and `-earlier` with a build of bb8dd17 | 68 | 358 | 306,505 | 179,448 | None |
| Seed 10308 for two minutes, and `-earlier` with the same build | 12 | 112 | 61,841 | 39,697 | None |
| `-every -seed 10310 -only images-before-shrink` | 1 | 7 | 5,249 | 2,535 | `lost-write`, 249 times, and nine more |
| The first checker, seed 10311, with `LEDGERLOG_ALLOW_OLD_DISKS=1` | 27 | 119 | 18,203 | 11,667 | `served`, once |
| [The checker with disks that lose unsynced data](power-cuts-and-io-errors.md), seeds 10321 and 10322 | 87 | 107 power cuts | 128,810 | 11,811 | D10, once |

Porcupine left four groups undecided in the six seeds, and one in 10308. As a control, disks that ignored the log's syncs lost 109 writes, and the last checker said so.

**What failed, and why.**

- Seed 10310 showed [the open fork](../bugs/protocol-a-quorum-of-old-disks-forks.md), as that episode is meant to, and [the halt that follows](../bugs/stall-second-cluster-halts-the-real-one.md).
- `served` failed in `thin` through a fault of the checker. Of 334 writes, 40 got `OUTCOME_UNKNOWN`. All 40 began in the last 0.2 s of the judged period, and were in flight when the checker ended it
  and reset every connection between replicas. The 294 that ended within the period were all answered. The checker in `blackbox/` counts in the same way, and has not been corrected.
- A replica went on after one failed open of its hard state's file. By reading, that open only checks that the file exists. That is the known exception to D10's last sentence, and nothing was lost.

**What came later.** Three small fixes followed these runs: 14886a6d, eb24382c and 51b912b2.

## The lab's promise check

`scripts/promise-check` was begun at a03a63f2, and stopped after 22 of its 201 runs, because other work left it only a few processors. Those runs acknowledged 60 million writes, and lost none. Sixteen passed.
Six broke a time limit of P5: `long-overload` with three and five replicas, `images-and-wipes` and `long-darkness` with seven, and `chaos` with three and five. `long-darkness` had [slow restarts](../bugs/promise-restart-outlasts-p5-on-slow-memory.md).
In the other five, the lab's own link emulator was 8 to 23 ms late at p99, so starvation is the likely cause. That was not proved. The last run of the whole check is still [the one at e077a522](whole-promise-check.md).
