# A donor keeps its disk's queue short

**Status: current.**

## The problem

A copy should give way to commits when a disk, and not the link, is the bottleneck. That had been seen only by accident, on a machine whose disk throttled. So the lab can now cap a disk's throughput,
as a cloud's volume does: `slow-disk` with `throughput`. Each replica then has a queue of its own, in which writes and direct reads wait. `rebuild-capped-disks` caps the donors at 250 MB/s.

The copy did not give way. p99 rose from 7.4 to 22.8 ms, and the slowest 1% spent 11 ms on the disk. A donor reads six chunks at once, and a write of the log waits behind them all.
The `DiskLimit` holds the mean rate to three quarters of the disk, but any flush or compaction fills the rest, and the six reads then queue again. The latency guard judges medians, and takes a second.

## The options

| | |
|---|---|
| A lower share of the disk | Any share overflows when a checkpoint begins, and costs time when none does. Not built. |
| The kernel's I/O priority | A virtual disk's queue is in its host. It [gained nothing](one-background-scheduler.md) before. |
| A limit on the depth of all bulk transfers, in the file system ([patch](a-donor-keeps-the-disks-queue-short-all-transfers.patch), for bd37e9cd) | It works, but flushes and compactions then wait behind the copy's reads, also at the peak and with no rebuild. With all processors busy it stayed at a depth of one, and a copy took 43 s in place of 20. |
| **A limit on the depth of a donor's reads** | Chosen. It changes nothing outside a copy, and the replica's own work goes first. |

The depth follows TCP Vegas: it grows while one more read adds under 0.5 ms to each read's time. Two rules keep it from starving a copy.

- The first form took the shortest read of ten seconds as its base. With all processors busy every read was slower than that, and a copy took 52 s in place of 28. The base is now measured whenever the depth is one.
- A donor that serves less than twice what a copy needs to end, while reads wait, drops the limit.

Each row is one unchecked run of `rebuild-capped-disks` with 3 GB and two million accounts, in memory, on 18 cores that were 70% busy. The last row ran ten minutes after the others, and has the guard's change below.

| | Steady p50 / p99, ms | In the rebuild | The disk's stage in the slowest 1% | Votes after, s |
|---|---|---|---|---|
| No limit | 2.7 / 7.4 | 6.1 / 22.8 | 11.0 | 7.6 |
| All bulk transfers | 2.4 / 6.5 | 3.5 / 10.3 | 10.1 | 11.2 |
| **A donor's reads** | 2.5 / 7.2 | 4.5 / 10.9 | 2.4 | 9.6 |

**The cost** is a copy that takes a quarter longer where the disks bind. The scenario's aim, a tenth and a millisecond above the steady p99, is still missed by 2 ms.

## One stall excused a whole copy

In a scaled `rebuild-2tb`, p50 rose from 3 ms to between 5 and 11, although the latency guard should allow about 1.5 ms. We printed the guard's state.
A stall of 50 ms, two seconds before the wipe, had raised its baseline from 2.8 to 4.3 ms and its deviation from 0.3 to 2.1. The deviation is not updated during a copy, so the limit stayed above 9 ms to the end, and would have for hours.
A sample is now clamped to twice the allowance above the baseline. In the model of a disk of 900 MB/s, a long copy now runs at 434 MB/s with a p99 of 10 ms.

In one trace on real processes and a shared disk, the deviation stayed at 0.5 ms and the guard tripped every two or three seconds. The rate's peaks fell from 1,800 to about 1,000 MB/s in fifteen seconds.
**That swing binds now:** the guard needs a second to trip, and the rate has by then overshot by half. Taking the rate at the alarm's end for the last maximum was worse in the model, at 503 MB/s and 21 ms.
To repeat that, drop `!f.backingOff` from `Scheduler.Tick`.

The stall itself came at each segment's end, and is probably the lab's: five replicas at once copied the segment to the shared pool, or freed it in one discard. The lab now spreads that over two seconds, and paces both.

## The scaled rebuild of 2 TB, before these changes

This is e3f153ca, with 24 GB of generated history, unchecked, with the tracer, on a quiet machine of 32 cores and one disk. The two rows ran alternately. No call was refused in any run.

| The copy's bytes that reach the disk | Votes after, s | Steady p50 / p99, ms | p50 in the rebuild | p99 in the rebuild |
|---|---|---|---|---|
| A tenth | 14.8, 14.8, 15.1 | 3.4 / 54, 3.3 / 13, 3.1 / 9.4 | 5.1, 4.9, 4.6 | 17.7, 15.4, 19.7 |
| All | 23.5, 19.9, 31.0 | 3.3 / 14, 3.0 / 14, 3.2 / 23 | 6.0, 5.2, 11.1 | 21.4, 14.4, 27.9 |

The host stole a fifth of the cores in the last run. The disk's stage was the largest part of the slowest 1% in every phase of every run.

## The other pacers stay

The depth limit does not replace the `DiskLimit`. A volume that refills its tokens in slices stalls every call once they run out, whatever the depth, so the rate must stay below the cap too. That is an argument: the lab's cap has no such slices.
The latency guard and the index's pacer stay for [the earlier reasons](one-background-scheduler.md#what-the-scheduler-does-not-replace).

## Not run

`sale` and `wide` have not run with these changes, nor on a capped disk. At 120,000 transfers a second the primary wrote 250 to 370 bytes for each id. Even 140 bytes would take five replicas at `sale`'s rate
past 370 MB/s. That fits the guess that [their failures on a throttled disk](pause-to-test-an-alarm.md#on-a-disk) need no rebuild, and does not prove it.
