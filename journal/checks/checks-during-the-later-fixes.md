# The outside checker and the promise check, during the later fixes

**Status: current.**

An independent check ran [the outside checker](../../blackbox/README.md) with new seeds as the later fixes landed, and traced the failures of [the promise check](../../docs/promise-check.md).
Its author wrote none of the fixes. The machine was starved: its load average had a median of 124 and reached 231, on 32 processors. Its time of day did not step.

**The result.** Only `images-before-shrink`, which aims at [an open fork](../bugs/protocol-a-quorum-of-old-disks-forks.md), lost a write that was promised, or gave a wrong answer.
The check found five more bugs. **The promise check has still not been run whole on one commit, nor on an idle machine.**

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

Each failure but `crash` and `phantom` was a bug that was already open at that commit. By [the list of promises](../../docs/promises.md):

- **Broken by the fork:** B1, B2, B3, W1, W2 and M1.
- **Broken by [silent standbys](../bugs/protocol-silent-standbys-block-a-short-cold-start.md):** M3 and C4. **By a lost branch,** after a cold start that had lost writes: C6.
- **Broken in the earlier rows, and kept in the later ones:** A4, B6, B7, M9 and W15.
- Every other rule found nothing. The checker's README says [what it does not see](../../blackbox/README.md#what-it-does-not-see).

**The new episodes.** On the unfixed code, `balancer`, `slow-clients`, `standby-cut`, `thin-inbound` and `lost-branch` each failed at least once. `old-retries`, `restart-in-overload` and `lost-indexes`
never failed, so they are not known to show a bug: the first probably needs a slow disk, and the second a link that all of a replica's peers share.

## The promise check

The first 32 runs were taken at d22cf1e, and acknowledged 292,716,480 writes. None was lost, and 25 runs passed. Of the 129 runs from `hostile/chaos` on, the first 60 had ended at cb12b02 when this was written, and 59 passed.
The 30 runs between those two parts, which include the overloads, had not been taken.

| Run that failed | What happened | Cause |
|---|---|---|
| `promises/slow-pair-then-failure`, `lagging-spare` | After one failure that status allowed, writes stopped for 5.9 s, and for the 10 s until the link was restored. | **A bug:** [Go clients moved](../bugs/stall-go-clients-turn-overload-into-a-dial-storm.md) onto the link over which the quorum had to catch up. Three more runs failed alike. With those clients cut off, three had gaps of 2.2 to 3.0 s. |
| The same two, at 01bfa57, after that fix | Both had gaps of 2.2 s, and the first passed. The second was inconclusive: with slow disks, status never counted a spare. | [Slow spares](../bugs/known-slow-spares-swing-and-stop-counting.md), probably. Their writes took up to 10 s, and the primary had stopped waiting for them. |
| `promises/long-overload`, three replicas | Writes stopped for 12.4 s. | **A bug:** [a follower of three lags](../bugs/stall-follower-of-three-lags-after-a-pause.md). |
| `promises/long-darkness`, all three sizes | A restart took 13 to 14 s. | **The machine.** In a repeat, a replica used 2.4 s of user time and 12.7 s of system time. This virtual machine gives freed memory back, and touching it again cost a small program up to 4.9 s for each GiB, against 0.03. On one directory, bb8dd17 and d22cf1e took the same user time. |
| `rolling-upgrade` | Writes stopped for 12 s in a power cut, of which opening a directory took 6.5 to 9.5 s. | Probably the same, but that was not measured. The median write took 3.7 s before any fault. |
| `chaos-with-short-wait`, five replicas, at cb12b02 | For 5 s status said "available", and no client got a receipt within its 300 ms. | Entries committed throughout. The seed delays the primary so that a write needs at least 244 ms, and the load generator ran up to 300 ms late. [The wait for a second hash](../bugs/protocol-flipped-bit-gives-wrong-receipt.md) may have added to that. |
| `grey-primary`, five replicas, run alone at cfaaa01 | In one second, a quarter of the writes were not carried. | Probably the machine: one step of execution took 504 ms on the sound primary, at a load average of 170. |

These all count as failures, and need a run on an idle machine.

**Two faults of the check were mended.** The quick check now runs `grey-primary`, so it tests `progress`. And at 9c06aae seven planted faults were caught, but
`bookmark-forgets-ids` [was missed](../bugs/check-misses-a-second-receipt.md). Its replacement was caught in one run. The outside checker also records steps of the time of day, and allows for just those.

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
