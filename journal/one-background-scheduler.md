# One scheduler runs all background work, with long time slices in place of idle priority

**Status: current.**

## The problem

p99 follows the wait for a processor, and background work competed with commits on equal terms. A prototype that put it on `SCHED_IDLE` threads gained 1.4 ms in a rebuild.

To find what any scheduler could gain, one run of `floor` stopped all staggered work for a tenth of a second in every six tenths. p99 in the primary's site was 13.1 ms in those spells and 16.5 otherwise, and in the rebuild 14.9 and 19.1.
The worst seconds of a rebuild were those of a checkpoint and of the thinning that it begins.

All figures are from unchecked runs, unless they say otherwise. "18 cores" is part of a busy machine, and "32 cores" a quiet machine with one disk.

## Why not `SCHED_IDLE`

A Go thread that the kernel does not run still holds its processor and its locks. The collector's pause waits for that thread, and so does every commit. Leaving `SCHED_IDLE` needs privilege, so the thread cannot be promoted either.

One core had a busy background thread, and a thread that woke every 0.55 ms. Then two busy threads were added. Each run took 1.5 s, on Linux 7.3.

| The background thread | Longest wake-up of the other thread, µs | With the core full: its longest stop, ms | Its share of that core |
|---|---|---|---|
| Normal | 3,739 | 15 | 0.27 |
| `SCHED_IDLE` | 478 | **the whole run** | 0.00 |
| Nice 10 | 108 | 132 | 0.04 |
| **A time slice of 10 or 100 ms** | 91, 81 | 17, 20 | 0.27 |

A long slice needs no privilege, and is undone after each job. So there is no second pool of threads, and nothing can starve. Kernels before 6.12 ignore the slice.

The real server confirmed the danger. Five replicas shared three cores with six busy loops, at 15,000 transfers a second with frequent checkpoints and a wipe. Each was one checked run, and both kept every promise.

| | Steady p99, ms | Longest gap, ms | New views |
|---|---|---|---|
| Long slices (0972353f) | 34 | 47 | 0 |
| `SCHED_IDLE` for a quarter of the time (5b4d4296 with the patch) | 803 | 1,422 | 2 |

With long slices the posting lists also kept up, and the wiped replica voted after 1.8 s.
`TestNoBackgroundWorkStarvesOnAFullMachine` holds the policy to that in the simulator: under a lasting overload of every processor, each class that has work runs, and a wiped replica votes.

## What the priority gains by itself: little

[This patch](one-background-scheduler.patch), which applies to 5b4d4296, changes the priority every 100 ms within one run of `floor`. The cells are p99 in the primary's site during the rebuild, in ms.

| | Normal | Long slice | `SCHED_IDLE` | Long slice, and disk calls of 64 KiB |
|---|---|---|---|---|
| 18 cores, on disk | 22.1 | 19.1 | 18.7 | 17.8 |
| 18 cores, in memory, two runs | 16.2, 13.7 | 18.0, 14.6 | 13.9, 12.6 | 16.7, 13.8 |
| 32 cores, on disk, the median of six runs | 14.0 | 13.9 | 13.8 | 14.3 |

**The long slice's gain is within the noise.** We keep it for the wake-ups in the first table, and because it costs three system calls for each job. `SCHED_IDLE` gains 1 to 3 ms when the cores are 70% busy, probably because the kernel then
places a waking thread as if that core were idle. It gains nothing on 32 cores. Small disk calls raised the median sync in every run on 32 cores, so calls stay at 256 KiB.
The idle class of I/O priority gained nothing in one run.

## What matters is the rate of the work

The virtual disk serves one request at a time. In one trace a small request took 0.05 ms, and one of 256 KiB 0.24 to 0.35. So the copy's reads and writes take about a quarter of the disk, and four thinnings at 65 MB/s another quarter.

| Change | Why |
|---|---|
| Work takes one more turn for each 24 MiB that the log gains on it, and is promoted at four. | It used to jump from one turn to all five. |
| A replica runs one heavy job at a time, and a thinning uses one worker unless it is promoted. | A checkpoint, its thinning and a flush of the index all begin at the same entry. |
| A thinning is paced to end at 80% of the time that the state hash allows it. | **The first two changes were wrong by themselves.** They stretched a thinning beyond that time, and an operator's checkpoint would then have stopped every replica. |
| From version 7 that time is up to four times as long, but ends by the next regular checkpoint. | The allowed pace was 52 MB/s for history that grows by 7. A backlog is thinned as fast as before. |
| Only a thinning that is promoted, or under overload, delays a checkpoint that a rebuild or the bound on replay asks for. | A thinning now lasts for a third of the interval, and one that is on schedule cannot stop execution. |
| A leaf of the posting lists is made in steps of about 2 ms. | A step of 20 to 40 ms ran on through the other replicas' turns. |
| Lists keep to one turn while they gain on the log as fast as the log grows. | With more turns, a backlog of ten million new accounts took 0.44 cores. A rebuilt replica now needs longer before it answers old statements. |
| A donor outside the quorum has 64 times the weight, and not 8. | Its share of the copy rose from 66% to 91%, in three runs each on 32 cores. The time until the vote was 24.7 s and 25.2 s, in the medians, against a limit of 20.5: those wipes came 15 s later than in `floor`, and met two checkpoints. |
| A flow grows fast while the other flows leave a quarter of the link unused. | In the model, the ten seconds after the preferred donor slows used 58% of the link with a weight of 8, 43% with 64, and 76% with this rule. |

The first two changes and the weight were timed together, on 32 cores. p99 in the rebuild was 14.3, 13.7 and 16.2 ms before, and 14.9, 14.0 and 13.2 after. The host stole 3 to 4.5% of the cores in the first two runs after, and under 1% in the others.
So they showed no gain. Steady p99 was 13.6 and 13.4, and its tail was then in the client port.

The whole policy was timed once, at 1aa94ff9, against [a patch that restores the old one](one-background-scheduler-old-policy.patch). This is `floor` on 18 cores, in memory, in the primary's site.

| | Old | New |
|---|---|---|
| Steady p99, and its worst second, ms | 8.6, 27.8 | 8.3, 9.7 |
| p99 in the rebuild, and its worst second | 11.5, 16.6 | 10.8, 14.5 |
| p50, steady and in the rebuild | 4.7, 4.9 | 4.9, 5.5 |
| Seconds until the vote, against a limit of 20.5 | 21.7 | 22.1 |

One pair proves no gain, and p50 was worse. The cores were 70% busy, and the generator 1.1 ms late at p99 in both rebuilds. The later changes have not been timed on a disk, where the slower thinning should matter most.

## What the scheduler does not replace

It replaced the I/O budget and the signal of overload. We meant it to replace three more, and kept those. These are arguments, and not measurements.

| Kept | Why |
|---|---|
| A donor's `DiskLimit` and the `LatencyGuard` | They tell a receiver on another machine how many bytes to ask for. A priority cannot do that: a disk with capped throughput, or a link's hidden queue, is not relieved by running the same reads later. The guard's alarm could stand in for the `DiskLimit` too, but it lets a queue stand for a second before it acts, and the limit keeps a slow disk free of one for 95% of the time. [The guard has since changed](pause-to-test-an-alarm.md). |
| The id index's pacer | It is the index's write amplification, in bytes for each id. With only turns, a merge would run whenever the policy finds one worth having. |
