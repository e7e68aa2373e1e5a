# The outside checker, before and during the first fixes

**Status: superseded.** The code has changed since, and [later checks](../README.md#checks-of-the-promises) followed.

An independent check ran [the outside checker](../../blackbox/README.md) against [the list of promises](list-of-promises.md), first on the unfixed tree and then as fixes landed.
Its author wrote none of those fixes. The machine was busy: its load average was mostly 50 to 140, on 32 processors. The clusters were small, at some hundreds of writes a second.

**The result.** After the fixes, no run lost a write, paid twice or gave a wrong answer, except the run that aims at [a quorum of old disks](../bugs/protocol-a-quorum-of-old-disks-forks.md).
No full run has passed yet, because of the open bugs below.

## The runs

The first row used the checker as it then was, for five minutes a seed. The others used `-every`, and each of the last four rows played every episode but `images-before-shrink`.

| Commit | Seeds | Episodes | Faults | Writes acknowledged | Reads | Rules that failed, and where |
|---|---|---|---|---|---|---|
| bb8dd17, unfixed | 9101 to 9106 | 329 | 1,534 | 783,503 | 478,344 | `lost-write` and five more in `older-images` (9104). `served` in `thin-to-two` (all). `progress` in `lonely-primary`, `spares` in `spares-cut`, and `liveness` in `power-cut-and-link` (9105). |
| 14ca3ed | 9120, and 9121 with five episodes skipped | 106 | 489 | 274,903 | 180,016 | `served`, `removal`, `standbys`, `emptied` |
| 1c3ec2b | 9122 to 9124 | 167 | 753 | 453,886 | 287,431 | `served`, `removal`, `standbys`, `emptied` |
| 4476c42 | 9125 to 9127 | 167 | 759 | 657,289 | 412,115 | `served`, `removal`, `emptied` |
| 5866516 | 9128 to 9130 | 165 | 759 | 438,351 | 272,608 | `served`, `removal` |
| 27b0e9a | 9131 to 9133 | 167 | 751 | 566,964 | 366,530 | `served`, `removal`, and `salvage` through a fault of the checker |

## What still fails

| Rule and episode | How often | Cause |
|---|---|---|
| `lost-write` and seven more, in `images-before-shrink` | With seed 9110 at 1c3ec2b, where 417 receipts were not in the final log. Seed 9122, which has a standby, passed. | [A quorum of old disks](../bugs/protocol-a-quorum-of-old-disks-forks.md). Only one of the three members was faulty, and `member demote` had needed no override. |
| `standby-awaited`, in `cold-start` | Once, in 17 cold starts with seed 9146 at 5866516. | With `cold_start_wait`, dead members and dead standbys now block a restart if they are three in all. That is [the price of stopping a fork](../bugs/protocol-silent-standbys-block-a-short-cold-start.md). It breaks M3 and C4 as they are listed, but the project's requirements ask for a stall rather than a guess. The rule has its own name, and the same limit as before. |
| `served`, in `thin-to-two` | Every run. Also once in `thin-tangle` (9132, load 92), which had drawn the same two thin links. | [A thin primary is never replaced](../bugs/promise-thin-primary-is-never-replaced.md). |
| `removal`, in `removed-returns` | Every run. | [A removed replica never exits](../bugs/operator-removed-replica-never-exits.md). |

One cost showed too. A batch stream that names no horizon is now refused with `STALE`, and ended, once in each duplicate window. With 30 s of history, that refused 1,742 of 335,192 attempts (seed 9130).

## The new episodes and rules can fail

Each was run against bb8dd17.

| Episode | Seed | What failed there |
|---|---|---|
| `replaced-machines`, `snapshot-after-swaps`, `former-members` | 9112, 9113, 9111 | The log forked each time: 2,375, 2,977 and 3,604 receipts were not in the final log. |
| `three-blank` | 9114 | `init` founded a new log in two of five episodes. |
| `late-copies` | 9110 | `late-copy`, by gRPC, JSON and the Go client. Streams that named a horizon were safe. |
| `crowd`, and most runs | 9110 | `empty-page` and `short-page`. |
| `three-standbys`, `removed-returns`, `salvage` | 9110 | `standbys`, `removal`, and `salvage` for both a missing log and the shared position. |
| `emptied`, `other-log` | 9114 | `emptied` and `wrong-log`. Under load the old build had passed `emptied`, so the episode now pauses the load. |

`gone-back` tests a field that bb8dd17 lacks. It fired in `images-before-shrink`.

## Faults of the checker

At 27b0e9a, `salvage` refused while a replica's peer port accepted connections. The checker's proxy accepted them for replicas that were dead, so the refusal was right.
The proxy now closes its ports for the salvage, and the rule is unchanged. Short runs with seeds 9131 to 9133 then passed at 27b0e9a, and bb8dd17 still failed.

At 4573598, seeds 9134, 9135 and 9137 played nine episodes each, of forks, cold starts and salvage, with 88,084 writes. Nothing was lost, but `time` failed in all three, from within four seconds of each other, and `retention` in one.
The checker takes the time of day once, and then uses a monotonic clock. The machine's time of day had moved against that clock: one record shows a step of 22 s, which also explains the history that seemed
to expire at 23 s. The machine's uptime and time of day had drifted apart by over a minute in that hour. So these three runs say nothing about those two rules, and they were not repeated.
The checker should record such steps.

## After the last fixes

A second independent check repeated the runs at 2347f0b, each once, and all five at the same time. The load average was 10 to 120. The time of day was measured throughout, and did not step.
**No run lost a write, paid twice or gave a wrong answer.** The only rules that failed are those of two open bugs.

| Checker | Seed | Episodes | Faults | Writes acknowledged | Reads | Rules that failed, and where |
|---|---|---|---|---|---|---|
| `blackbox/run -every` | 9301 | 56 | 270 | 129,911 | 80,883 | `served` in `thin-to-two`, `removal` in `removed-returns` |
| The same | 9302 | 54 | 256 | 138,558 | 84,650 | The same two |
| The same | 9303 | 53 | 275 | 103,421 | 62,597 | The same two |
| The checker as it was before the fixes | 8 | 24 | 112 | 67,490 | 43,458 | None |
| The same | 200 | 28 | 127 | 63,489 | 39,739 | `served` in `thin-to-two` |

Seeds 8 and 200 had forked the log at bb8dd17, in `older-images`. Both played that episode again, with `LEDGERLOG_ALLOW_OLD_DISKS=1`, since their changes of membership are now refused without it.
The three new seeds played every episode between them but `images-before-shrink`, which was not run and whose bug is still open. None of the three drew a cluster that is founded with standbys.

**The quick promise check** then ran once at 3ab251a, whose server is that of 2347f0b. It took seven minutes, at a load average of 20 to 180. All 29 runs of the real build passed, with 53.6 million items checked for P1,
and all three planted faults were caught. It still exits with 1, for three cases that are marked open and that it does not run: `promises/overload-then-failure`, `retry-storm` and `noisy-neighbour`.

Its table has `progress` as not checked, because only `grey-primary` tests that promise, and no quick case is `grey-primary`. That was so before the fixes, and `TestEveryRuleHasAPromiseAndEveryPromiseAQuickTest` does not notice it.
So `grey-primary` was run separately, once each with three, five and seven replicas. All three runs passed. The full promise check was not run.
