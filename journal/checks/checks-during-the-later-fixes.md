# The outside checker and the promise check, during the later fixes

**Status: superseded.** The code has changed since, and [later checks](../README.md#checks-of-the-promises) followed.

An independent check ran [the outside checker](../../blackbox/README.md) with new seeds as the later fixes landed, and traced the failures of [the promise check](../../docs/testing.md#the-promise-check).
Its author wrote none of the fixes. The machine was starved: its load average had a median of 124 and reached 231, on 32 processors. Its time of day did not step.

**The result.** Only `images-before-shrink`, which aims at [an open fork](../bugs/protocol-a-quorum-of-old-disks-forks.md), lost a write that was promised, or gave a wrong answer.
The check found five more bugs. **The promise check has still not been run whole on one commit, nor on an idle machine,** and 14 of its runs were never taken.
[The last check](#the-last-check), after the fixes, found no new bug.

| Bug | Found by |
|---|---|
| [A fork pays the wrong accounts](../bugs/protocol-fork-pays-the-wrong-accounts.md) | `phantom`, in `images-before-shrink` |
| [A lost branch outvotes the sound replicas](../bugs/storage-lost-branch-outvotes-sound-replicas.md) | `crash`, in the new episode `lost-branch` |
| [A follower of three lags after a pause](../bugs/stall-follower-of-three-lags-after-a-pause.md) | `promises/long-overload` |
| [A distant client is always stale](../bugs/client-distant-client-is-always-stale.md), and [the forecast ignores retention](../bugs/status-forecast-ignores-retention.md) | Running two limits that the documents admitted |

## The outside checker

Each seed ran once with `-every`, and with no episode skipped. All but the first had the new episodes. Adding those changed the order in which a seed plays its episodes.

| Commit | Seed | Standbys | Episodes | Faults | Writes acknowledged | Reads | Rules that failed, and where |
|---|---|---|---|---|---|---|---|
| d22cf1e | 9410 | 2 | 54 | 248 | 121,122 | 80,199 | `removal` in `removed-returns`, `served` in `thin-to-two`, `standby-awaited` in `cold-start` |
| 6e467b4 | 9409 | 1 | 66 | 269 | 170,605 | 106,195 | `removal` and `served` likewise, `failover` in `balancer`, `rebuild` in `standby-cut`, `liveness` in `lost-branch` |
| 6b81b58 | 9408 | 0 | 65 | 329 | 138,651 | 80,746 | `served` and `failover` likewise, `unanswered` in `thin-inbound`, `crash` in `lost-branch` |
| 01bfa57 | 9412 | 2 | 66 | 282 | 105,575 | 66,445 | `served` in `thin-to-two` |
| 97eb6ae | 9411 | 1 | 65 | 292 | 112,360 | 66,126 | `crash` in `lost-branch` |
| e6a7c2e | 9414 | 0 | 63 | 295 | 227,549 | 132,388 | None |
| 0bd56d4 | 9416 | 1 | 66 | 283 | 249,794 | 153,620 | `standby-awaited` in `cold-start` |
| 6e467b4 | 9407, only `images-before-shrink` | 0 | 1 | 6 | 7,326 | 4,781 | `lost-write`, 2,771 times, and ten more rules |
| cb12b02 | 9413, the same | 0 | 1 | 8 | 11,920 | 7,310 | `lost-write`, 547 times, `phantom`, and six more rules |
| cb12b02 | 9413, by the checker as it was before any fix | 0 | 20 | 128 | 71,362 | 42,355 | None. It needs `LEDGERLOG_ALLOW_OLD_DISKS=1`. |

Each failure but `crash` and `phantom` was a bug that was already open at that commit. By [the list of promises](list-of-promises.md):

- **Broken by the fork:** B1, B2, B3, W1, W2 and M1.
- **Broken by [silent standbys](../bugs/protocol-silent-standbys-block-a-short-cold-start.md):** M3 and C4. **By a lost branch,** after a cold start that had lost writes: C6.
- **Broken in the earlier rows, and kept in the later ones:** A4, B6, B7, M9 and W15.
- Every other rule found nothing. The checker's README says [what it does not see](../../blackbox/README.md#what-it-does-not-see).

**The new episodes.** On the unfixed code, `balancer`, `slow-clients`, `standby-cut`, `thin-inbound` and `lost-branch` each failed at least once. `old-retries`, `restart-in-overload` and `lost-indexes`
never failed, so they are not known to show a bug: the first probably needs a slow disk, and the second a link that all of a replica's peers share.

## The promise check

It was taken in three parts. No run lost a write or gave a wrong answer, unless a fault had been planted.

| Commit | Runs | Passed | Broke a promise | Inconclusive | Planted faults caught | Receipts checked |
|---|---|---|---|---|---|---|
| d22cf1e | 32, and then it was stopped | 25 | 7 | 0 | None was run | 292,716,480 |
| cb12b02 | 129 | 120 | 1 | 0 | 6 of 8 | 86,849,676 |
| 7e0537f5 | 21, of which 4 repeat earlier runs | 14 | 5 | 1 | 1 of 1 | 77,972,781 |

**Fourteen runs were in no part,** and they include most of the overloads: `overload`, `noisy-neighbour`, `reconnect-storm`, `retry-storm` (and `-stock`), `hostile/crowd`,
`hostile/starved-restarts` (and `-1g`) with seven replicas, and all three sizes of `hostile/straggler` and `promises/calm-after-overload`.

| Run that failed | What happened | Cause |
|---|---|---|
| `promises/slow-pair-then-failure`, `lagging-spare` | After one failure that status allowed, writes stopped for 5.9 s, and for the 10 s until the link was restored. | **A bug:** [Go clients moved](../bugs/stall-go-clients-turn-overload-into-a-dial-storm.md) onto the link over which the quorum had to catch up. Three more runs failed alike. With those clients cut off, three had gaps of 2.2 to 3.0 s. |
| The same two, at 01bfa57, after that fix | Both had gaps of 2.2 s, and the first passed. The second was inconclusive: with slow disks, status never counted a spare. | [Slow spares](../bugs/known-slow-spares-swing-and-stop-counting.md), probably. Their writes took up to 10 s, and the primary had stopped waiting for them. |
| `promises/long-overload`, three replicas | Writes stopped for 12.4 s. | **A bug:** [a follower of three lags](../bugs/stall-follower-of-three-lags-after-a-pause.md). |
| `promises/long-darkness`, all three sizes | A restart took 13 to 14 s. | **The machine.** In a repeat, a replica used 2.4 s of user time and 12.7 s of system time. This virtual machine gives freed memory back, and touching it again cost a small program up to 4.9 s for each GiB, against 0.03. On one directory, bb8dd17 and d22cf1e took the same user time. It is now [a known bug](../bugs/promise-restart-outlasts-p5-on-slow-memory.md), to which the fixes have added. |
| `rolling-upgrade` | Writes stopped for 12 s in a power cut, of which opening a directory took 6.5 to 9.5 s. | Probably the same, but that was not measured. The median write took 3.7 s before any fault. |
| `chaos-with-short-wait`, five replicas, at cb12b02 | For 5 s status said "available", and no client got a receipt within its 300 ms. | Entries committed throughout. The seed delays the primary so that a write needs at least 244 ms, and the load generator ran up to 300 ms late. [The wait for a second hash](../bugs/protocol-flipped-bit-gives-wrong-receipt.md) may have added to that. |
| `grey-primary`, five replicas, run alone at cfaaa01 | In one second, a quarter of the writes were not carried. | Probably the machine: one step of execution took 504 ms on the sound primary, at a load average of 170. |
| `power-cut-with-watermarks`, at 7e0537f5 | Writes stopped for 24 s. | The machine, as in `long-darkness`: opening the directories took 14 s. |
| `hostile/storm`, all three sizes, at 7e0537f5 | Status said "available" while no client got a receipt. With three replicas, writes stopped for 5.8 s after a failure that status allowed, and with five for 10.4 s. | Probably the machine. The load average reached 330, and the load generator ran up to 1.7 to 2.3 s late, against a deadline of 300 ms. They were not repeated. |
| `promises/three-in-a-crowd`, at 7e0537f5 | Writes stopped for 18 s, and for 5 s of that status said "available". | Probably the machine. The median write took 10 s before any fault, the load generator ran up to 13 s late, and restarts took 9 and 13 s. It was not repeated. |

These all count as failures, and need a run on an idle machine. At 7e0537f5, `lagging-spare` and `chaos-with-short-wait` with five replicas passed.

**Two faults of the check were mended.** The quick check now runs `grey-primary`, so it tests `progress`. And at 9c06aae seven planted faults were caught, but
`bookmark-forgets-ids` [was missed](../bugs/check-misses-a-second-receipt.md). The old case was missed again at cb12b02. Its replacement was caught in both its runs. The outside checker also records steps of the time of day, and allows for just those.

## The last check

A second independent check, whose author also wrote none of the fixes, ran the outside checker at b401e7af. Each seed ran once, with no episode skipped, at a load average of about 160 to 330.
The three new seeds together played every episode but `images-before-shrink`. They are half of the six that cover every kind of cluster.

| Seed | Standbys | Episodes | Faults | Writes acknowledged | Reads | Rules that failed |
|---|---|---|---|---|---|---|
| 9417 | 1 | 65 | 284 | 104,157 | 62,997 | None |
| 9418 | 0 | 64 | 269 | 141,749 | 80,362 | None |
| 9419 | 0 | 64 | 279 | 127,817 | 71,852 | None |
| 9420, by the checker as it was before any fix | 1 | 22 | 117 | 74,392 | 45,532 | None. It needs `LEDGERLOG_ALLOW_OLD_DISKS=1`. |
| 9413, only `images-before-shrink` | 0 | 1 | 8 | 11,203 | 7,210 | `lost-write`, 502 times, `phantom`, 15 times, and six more rules |

**The open fork still loses writes, but no transfer reached the wrong accounts.** Each of the 15 phantoms is a retry that the checker itself had sent with a changed amount, to provoke a conflict.
It ran as it was sent, because the fork had lost the original. Seed 9419 has `cold_start_wait` but no standby, so these runs say little about the silent standbys.

### Nine runs on a quieter machine

At 81639180, with little else running, nine runs of the promise check were taken once each, and all passed. Five had failed on the starved machine, and those failures stay on record:
`hostile/storm` at three sizes, `promises/three-in-a-crowd` and `power-cut-with-watermarks`. The others were `reconnect-storm`, `retry-storm`, `noisy-neighbour`, and `promises/calm-after-overload` with five replicas.

The mutant `entries-in-flight-never-expire-by-age` was caught only by seed 23,426 of the 50,000 allowed, so any change could have let it survive. It now has a test of its own.

### Seven more runs on an idle machine

At 5bd3f7e1, seven more runs passed. Five were first runs: `hostile/crowd`, `hostile/straggler` with five replicas, `retry-storm-stock`, and `promises/calm-after-overload` with three and with seven.
The other two were **second runs**: `grey-primary` and `chaos-with-short-wait`, each with five replicas, had failed under load, and those failures stay on record.
This is taken from a note that was written at the time. The runs' log was not found, so their figures are not given.

### Two cases that could no longer conclude

**`promises/slow-pair-then-failure` found no victim** at 7e0537f5. The primary now moves to south, where it has no neighbour. The victim is now a follower in east, which is the same replica
whenever the primary stays there. Nothing else changed. From south, though, the pair is no slower than the others. So the new case `promises/slow-pair-from-everywhere` thins that link too.
Each ran twice, at b401e7af:

| When | `slow-pair-then-failure` | `slow-pair-from-everywhere` |
|---|---|---|
| Beside two more lab runs, at a load average of up to 330. The load generator ran up to 1.9 and 1.5 s late, against a deadline of 1 s. | **Failed:** a gap of 13.5 s, before the power cut. | **Failed:** a gap of 7.3 s, before the power cut, while status said "available". |
| One at a time, at about 200, to tell the machine from a regression. The load generator ran at most 23 ms late. | Passed, with a gap of 0.1 s. The primary was in south. | Passed, with a gap of 3.4 s. The primary stayed in east. |

The first two stalled in the same seconds as `hostile/storm` did on other code, which points to the machine. They still count as failures.

**`planted/horizon-is-ignored` was missed** at cb12b02, and had been caught at 9c06aae. Neither the gateway nor the client's retries changed between the two, so the catch depended on timing.
Only one step of `hostile/late-copies` cuts clients off for longer than history lasts. In the run that missed, it hit a replica that had been cut off three seconds earlier, and its clients had probably left.
The fault is now planted in `hostile/late-copies-at-each-replica`, which cuts off all five in turn, for 6 s each. In one run each, it caught the fault and passed without it. `hostile/late-copies` is unchanged.
The catch rested on two late copies, in the starved minute above. A call that ends unknown may run late, so a starved machine could still hide the fault.

## Limits that had been admitted, and never run

| Limit | Verdict |
|---|---|
| A cold start from an old image loses writes. | True: `lost-branch` does it on purpose. It takes three faulty members at once, and `resume` or `cold_start_wait`. A disk that fails its reads for a moment at a start was not run. |
| Receipts are dated behind if three replicas restart with one slow clock. | The script `wrong-clock` allows it, and passes. That too takes three faulty members. No fix is possible: the three can't tell one slow clock from two fast ones, and a date in the future can't be taken back. |
| Writes wait if every id index is lost. | They resume by themselves, and no retry pays twice (`lost-indexes`, with tens of megabytes). The wait at 2 TB was not measured. |
| A flood from a client's own address breaks its new connections. | True. At 4,900 connections a second, a client with a round trip of 200 ms failed three calls of five, and one with 100 ms none. With bounded memory no fix is known, since the two look alike until a handshake ends. Floods from many addresses were not run. |
| A failure waits for a lagging follower in a cluster of three. | A bug, above. With `max_follower_lag` at 0, `lagging-spare-unbounded` passed. |
| A short window refuses a distant client; status warns of a full disk too early. | Bugs, above. |

**The failures that were seen once are still not traced.** No view changed in the steady phases of the 32 runs, which lasted about three and a half minutes in all. That is too little to settle [the one that once did](separate-machines.md).
The calls that were refused in a calm, the gaps in `hostile/starved-restarts`, the slow copy under loss and the low rates in `slow-disks` were not run again, because a starved machine can't judge them.
