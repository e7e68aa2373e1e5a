# The last check of version 7, at ccb4d973

**Status: current.**

An independent check ran all 238 runs of the promise check and all twelve of the outside check on a clean clone of ccb4d973, with new seeds.
**It found no lost write, no id that ran twice, no wrong answer and no leak between parties,** in over 600 million acknowledged writes.
Some promises of availability are broken, mostly by waits after cold starts: see [the failures](#failures) and [the verdicts](#verdicts).

The machine had 32 cores, and was overbooked to fit both checks into 75 minutes. Its load average was mostly between 150 and 420, so a failure of a time limit says little by itself.

## What ran

| Check | Runs | Result |
|---|---|---|
| `scripts/promise-check --seed-offset 7000` | 230 without a planted fault | 222 passed, 3 broke a rule, and 5 were inconclusive |
| Its planted faults, built without the profile | 8 | 7 were caught. The eighth was found too, but under another promise than its case demands. |
| `blackbox/run -every`: seeds 7001 to 7006; 7007 with `-retain 30s -dated-ids`; 7008 with `-archive` | 8 | 7004 passed. Seven broke rules of availability. |
| With `-fronts`: 7009, and 7010 with `-restless` | 2 | 7010 passed, with 786 faults. 7009 broke time limits, and ended after 46 of about 70 episodes. |
| Upgrades from 862f73da, with `-retain 30s`: 7011, and 7012 with `-archive` | 2 | The upgrade, the rollback and finalising kept every rule. Later episodes broke two rules, for known reasons. |
| A new recorder | 1 | 44,677 writes and 2,371 reads were right, through 25 faults |

The outside check had 4.9 million acknowledged writes and 4,711 faults. Power cuts that drop or tear unsynced writes are in many of the lab's runs. The new `promises/power-cuts-through-fronts` has 27 of them, under transactions, holds, adjustments and guards.

The *recorder* is in Python, and is not in the repository. It imports 20,000 payments, and then calls replicas and two fronts in JSON, as two parties, a writer, a reader and an admin, while accounts change owners.
It checks rights, `ListHolds`, `ListAccounts` and balances against a replay of the log, and ends with about 50 cases of bad input and of commands.
Its first model failed at 0ad37440, because it took a page of a list for a snapshot at the page's `position`. A page is none: a hold that is placed or ended during the call, or an account that is reassigned then, may be in it or not. The model now allows that.

Only the 36 runs of the reference load under faults, and `hostile/starved-restarts`, kept their data on a disk. The promise check's other runs kept it in `/dev/shm`. So the check needed about 45 GB of disk.
The clone differed from the commit in the scenario `hostile/full-disks`, and at the very end in `promises/calm-after-overload`. The product was not changed after the check began.

## Failures

| Run | Rule | Cause |
|---|---|---|
| `hostile/chaos`, 5 replicas, seed 7002 | No restart in five minutes | A member that was wiped at 63 s went back to an image from 3 s, while two others had no vote. That is [an open bug](../bugs/stall-snapshot-from-before-a-wipe.md). |
| 7002, 7003, 7005, 7006, 7008, 7011, 7012 | `replaced-awaited` | The same bug. The episode `old-snapshot` is there to show it, and `blackout` and `churn` each met it once. |
| 7007 | `standby-awaited` | No write for 11.7 s, against 10. The rule names [another open bug](../bugs/protocol-silent-standbys-block-a-short-cold-start.md). |
| 7001 | `liveness` | **New.** See [below](#a-wait-for-a-member-without-a-seat). |
| 7011, 7012 | `status` | Status said "available" while only ids that are not UUIDv7 were refused for space, and the load had no others. The replicas' logs show that state at the times of the printed cases. It is a known issue. |
| 7009 | `liveness`, `unseated` | A rebuild of 94 MB gave way to starved clients, and ended 0.5 s after the limit of 30 s. The load average was 364. |
| 7009 | `served` | In `thin-to-two`, 2 of 820 calls were refused as overloaded. Not traced. The load average was 372. |
| 7006 | `swap` | A wiped member behind links of 50 kB/s was replaced after 5.2 s, against 5, just after those links were healed. Not traced. The load average was 210. |
| `hostile/storm`, 7 replicas | No receipt for 5.0 s, while status said "available" | Probably starvation: the generator sent calls 1.7 s late, and they had 1 s. On a nearly idle machine it was 4 ms late, and the storm carried 78,000 writes a second and not 10,000, with a longest gap of 0.6 s. |
| `fronts-starved` | Inconclusive: 1,455 calls failed | Probably starvation: the cores were 96% busy before any fault. On a nearly idle machine no call failed. |
| `chaos-with-short-wait`, 3 replicas | A wiped replica voted without a quorum | **The checker was wrong.** The voter was the replaced machine, with its whole disk, which had taken a new incarnation in a roll call. The blank process answered 61 samples meanwhile, and never voted. Samples now name their process. With that added by hand, the saved history keeps the rule. |
| `promises/calm-after-overload`, all sizes | Inconclusive: nothing was refused | The cluster now carries the 900,000 writes a second that were meant to overload it. With 3,000,000 a second, all three passed. |
| `hostile/no-ballast` | Inconclusive | The small disk's replica went on serving when its disk was filled, so the run did not reach the case that it is for. Not traced further. |
| `planted/bookmark-forgets-ids` | Missed | The checker saw the replicas' states differ, but no id ran twice in that run. At 31aff21c one did. |

The command's own table ends with "a promise is broken", and calls P1 and P2 inconclusive in six runs, because it gives no pass to a run that failed or missed its case.
Five of those six kept every rule of safety. The stalled `hostile/chaos` left no final log to check.

`hostile/storm` and `fronts-starved` were each run once more, to find the cause. Their first results stand.

The check does not judge speed. Fifteen runs missed a target, the inconclusive ones among them. `fronts-lone` missed all three of its own, with 89,725 timeouts.
Alone on the machine it had no timeout at three times the load, but five seconds after the surge its p99 was still 3.2 s, against 0.5. `overload`, also alone, missed its rate by 0.4%.

### A wait for a member without a seat

In `lost-branch`, the checker held a member for about 6 s to take its image. With a `vacate` of 2 s, that member lost its seat just before all were killed. It restarted with two seated members, and all three had vouched disks.
`cold_start_wait` counts a disk only if its member has a seat, so the cluster waited for the other two, or for an operator. That is safe, and is what [the protocol](../../docs/protocol.md) says.
But [the guarantees](../../docs/guarantees.md#a-cold-start-without-every-machine) say that three members with vouched disks go on by themselves. By default, a member must have been silent for a minute.

## Verdicts

The ids are those of [the list of e27a0155](verdict-on-each-promise-of-e27a0155.md), which has their words. N1 to N14, for parties, cards, lists, import, fronts and this upgrade, are in [`blackbox/promises.toml`](../../blackbox/promises.toml).
*Kept* means that a run tried the promise, often only in part, that no run breached it, and that no known issue contradicts it.

Of the 182, **111 are kept, 32 are broken, and 39 were not tested.**

| Verdict | Promises | Evidence |
|---|---|---|
| Kept | B2, B3, B4, B5, B7, B8, B10, G1, G3, G4, G5, G6, G8, G11, G14, G15, G16, G19, G20, G22, G28, A3, A4, A5, A6, A7, A11, A12, M1, M2, M3, M4, M5, M7, M8, M10, M12, M13, M19, M21, O9, O21, O22, X1, N5, N6, N10 | The promise check and the outside check |
| Kept | G18, G24, G25, A16, A20, A21, X10 | The lab |
| Kept | G17, A1, A10, A13, A14, A19, A25, M14, M16, M17, M18, M23, S1, S2, S4, S5, S9, S12, R1, R2, R3, R4, R6, R10, R12, O3, O4, O6, O11, O12, O14, O15, O16, O17, O23, O24, U2, U3, X2, X5, X6, N2, N11, N14 | The outside checker |
| Kept | A2, A26, M22, S7, S8, O19, O26, N1, N3, N4, N7, N8, N9 | The recorder |
| **Broken** in this check | B6, G2 | [A snapshot from before a wipe](../bugs/stall-snapshot-from-before-a-wipe.md), and [three silent machines](../bugs/protocol-silent-standbys-block-a-short-cold-start.md) |
| **Broken** in this check | G13 | The wait for a member without a seat, in seed 7001 |
| **Broken** in this check | O1 | Status said "available" while nothing committed |
| **Broken** in this check | G26 | Calls refused beside thin links in seed 7009, and [an open bug](../bugs/stall-overload-commits-under-four-fifths.md) |
| **Broken** by a known issue | [B9](../bugs/storage-holds-with-retention-outrun-a-rebuild.md), [G23](../bugs/storage-holds-with-retention-outrun-a-rebuild.md), [G9](../bugs/stall-follower-of-three-lags-after-a-pause.md), [G10](../bugs/core-three-corrupt-logs-stall-a-cold-start.md), [G12](../bugs/stall-random-grey-faults-outlast-five-seconds.md), [G27](../bugs/known-slow-spares-swing-and-stop-counting.md), [G29](../bugs/core-replaced-machine-passes-for-its-successor.md), [A17](../bugs/client-health-checker-with-a-busy-certificate-is-turned-away.md), [M9](../bugs/stall-one-wrong-clock-refuses-a-resolve.md), [M11](../bugs/client-repeat-of-an-expired-hold-is-unknown.md), [M15](../bugs/client-renewal-to-admin-still-declines-a-blocked-debit.md), [X8](../bugs/client-renewal-to-admin-still-declines-a-blocked-debit.md), [O2](../bugs/operator-status-counts-a-spare-that-is-too-slow.md), [O5](../bugs/operator-status-blames-the-network-after-a-restart.md), [O13](../bugs/storage-wide-holds-stop-writes-on-a-small-disk.md), [O28](../bugs/storage-slow-rebuild-needs-room-for-the-log.md), [B11](../generated-history.md), [B12](../generated-history.md), [A15](../overload-on-full-links-and-in-batches.md), [N12](../a-saturated-front.md) | Each link. This check did not look for those cases. |
| **Broken** only beyond [a stated limit](../../docs/guarantees.md#limits) | B1, G21, A9, M20, S3, S11, R7 | The list was made before the manual stated those limits. No run went beyond them, and none breached these promises. |
| Not tested | G7, G30, A8, A18, A22, A23, A24, A27, M6, S6, S10, R5, R8, R9, R11, R13, R14, O7, O8, O10, O18, O20, O25, O27, O29, U1, U4, U5, U6, U7, U8, U9, U10, X3, X4, X7, X9, X11, N13 | CI has tests for most. |

The five promises of [the guarantees](../../docs/guarantees.md): **P1 to P4 are kept, and P5 is broken** by the waits after cold starts. O22 is kept but for the one swap that was 0.2 s late.

**Not run:** parties under power cuts that drop writes, or under `retain-ids`; a party's share of holds, and its search for a balance by overflows; `cut verify` from the archive; an upgrade through fronts; 20 GB and 2 TB; a real object store; separate machines.

## Before the freeze

At e3f153ca, `blackbox/run -every -seed 120002 -retain 30s -earlier` passed. Seed 120001 with `-fronts` broke `replaced-awaited`, `served`, `status` and the limit of a rebuild, at load averages of 160 to 290, and could not read its final logs in time.
Two shorter runs through fronts passed. Of 28 runs of the promise check, 24 passed or caught their faults, among them all eight planted ones. `promises/rot-in-the-dark` stalled with its generator 3 s late, and `hostile/no-ballast` was once inconclusive, and `hostile/full-disks` twice.

CI's `second-failure` failed once at e3f153ca, because commits went on after the third death. The logs show that a quorum had seated the rebuilder 0.67 s before that death, while a stale status still called it rebuilding.

## Changed tests

| Test | Now |
|---|---|
| `fronts-starved` | It has its target for three seconds after a front is starved again, **and misses it:** p99 is 1,507 ms against 300 on a nearly idle machine. The target is not required. From six seconds on, p99 is 210 ms. |
| The test of shedding | It demands `UNAVAILABLE`, a refusal after the GOAWAY, and no GOAWAY in the first 3 s. The order is excused if the front has stopped serving. At a load average of 150, 3 of 12 runs failed, because the front starved its own polls of the revocations; ea31abc7 then let polls overlap. |
| The harmed front's rests | They stay, since `served` needs them. `-restless` has none, and both checks have a run with it. |
| The load's time to connect | Right as it is. It is a minute for up to 40,000 connections, as at 862f73da, and no scenario has more. |
| The rule `activity` in `promises.toml` | Accepted. It only puts a rule under its promise. |
| `fronts-retry-storm` | Stricter: the same loads, times and targets, with two faults at fronts added. It passed. |

The check made these changes, and someone else accepted each of the first five as no less strict.

| Test | Change |
|---|---|
| `second-failure` | A thin link keeps the copy from ending before the third death, and is then freed. |
| The outside checker's final reads | They get 1 ms for each record, as those of an archived log did. |
| `hostile/full-disks` | It waits until the small disk's replica has stopped serving. On an idle machine the other disks had filled first. |
| The lab's check of wipes | It tells a slot's processes apart. Each side has a test. |
| `promises/calm-after-overload` | It offers 3,000,000 writes a second. |
| The rule `party` | What `roles` asked of parties' reads has its own name. |

| Change by others | Verdict |
|---|---|
| `TestAReplicaThatSaysReadyAnswersReads`, `TestOnlyADiskThatKeepsFallingBehindSendsClientsAway` | As strict. They thin every link into the follower, since a handover now mends one. A new test has the single link. |
| The fronts' rig lists a second front; `TestOnlyALastingSaturationSheds…`; two tests of garbage | As strict. A lone front has tests of its own. |
| `TestReadersOfLongStatementsGetEveryLine…` | New, and sound. |
| `rebuild-slow-donor` | Slightly looser if the primary is in the south, since the slow donor may then be in another site than the rebuilder. The old form could not start with the primary in the west. Accepted. |
| `direct_clients` in `floor`, `day` and `long` | No test of a promise uses it, and the lab refuses it beside faults of links. It takes two emulated hops from some calls, so those figures cannot be compared with earlier ones. |
