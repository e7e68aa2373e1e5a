# A check of incumbents, relayed cold starts, delta checkpoints and hedging

**Status: current.**

An independent check tried to break the fixes from 0286c766 to d036919d. It found no lost write, no second payment, and no wrong receipt or balance. It found two stalls and one wrong status.

## The method

A throwaway program ran unchanged processes on two busy cores, with a proxy on each link and a tmpfs for each disk. Four Go clients sent transfers, transactions, holds and reads, with deadlines from 15 ms to 3 s, and cancelled some calls.
After each run it compared every receipt with the log, and looked there for ids that ran twice, and for writes that had only been refused. It replayed the log in a model of its own, for each read and for every replica's final balances.

| Faults | Members | Rounds |
|---|---|---|
| One-way cuts force a roll call. During the call a minority is killed, paused, wiped or put back from an image. Often more cuts or a power cut follow. | 3, 5, 7 | about 60 |
| A cold start over cut links, with blank disks and old images, and with renewed certificates | 3, 5, 7 | about 70 |
| A power cut during `certs revoke`, `certs unrevoke` or `member remove` | 3, 5 | about 60 |
| `promote` and `demote` race two swaps and the primary's death | 3, 5 | about 35 |
| `cold_start_wait`, with blank replicas of 21020fdc | 5 | 8 |
| Restarts, wipes, images and corrupt blobs amid delta checkpoints, with up to 1.1 million accounts, and an upgrade from 21020fdc | 3, 5 | 74 |
| Hedging amid held requests and responses, resets, pauses and floods, also at version 4 with 5 s of history | 3, 5 | 33 |
| Full disks, with open holds and power cuts | 5 | 9 |
| Random one-way cuts, with status compared to progress | 5 | 46 |
| A bare quorum stutters under a flood, over delays of up to 120 ms | 5 | 19 |
| Paused primaries, cuts and cold starts at version 4, in search of a false alarm about two primaries | 5 | 21 |

The simulator ran 1,000 new seeds, from 7700001 and from 8800001. One failed.

## What it found

| Finding | Outcome |
|---|---|
| [A cold start was not relayed for a replica whose name had ever been revoked.](../bugs/stall-renewed-replica-is-not-relayed.md) | Fixed |
| [Status said "available" while every write was refused as late.](../bugs/status-misses-a-stall-of-refusals.md) | Fixed |
| [A power cut just after a revocation stalls the restart.](../bugs/stall-power-cut-just-after-a-revocation.md) | Open |

**The false alarm of a fork is not new.** In seed 972 at 0dc8963d, a replica stops with "no peer remembers the first cold start". Real processes of 0286c766 do the same after these steps:

1. Take an image of a disk at version 4, and then restart the cluster with one blank disk, which begins an era.
2. Finalise version 5, and rebuild each disk in turn. A replica at version 5 learns no starts of eras, so now none remembers that one.
3. Let history expire, and put the image back.

The replica logs that writes may have been lost, sets its data aside, and is rebuilt by itself. That is [the precaution](../eras.md) for a gap in the eras. The simulator still counts it as a needless stop.

**Alarms that were the check's own fault.** It once tried to remove a standby that the primary had swapped in. It took new holds for overdue ones, when writes had resumed on nearly full disks.
And `verify` twice failed on a disk that the check had corrupted seconds before.

## What it did not cover

- Missing syncs, lost packets, second processes in a slot, and speed.
- A real copy beside a cluster at version 4. Only false alarms were sought.
- Whether a full disk trims its log. Full replicas did return, but they were given room enough without that.
- Each point of a chain of deltas in turn. The faults fell at random, and no account was amended.
