# Look-ups beside writes

**Status: current.** Look-ups in memory [now have their own lane](reads-beside-a-busy-disk.md), and jobs on the disk are deeper.

## The problem

In `sale` a fifth of the reads failed before any fault, and their p99 was a second. One lane served all look-ups, one query at a time, and a query had one or two ids.
So each read of the disk waited for the one before. With 50,000 old ids a second, a quiet certificate's look-ups took 660 ms.

## The roofline

| For each of five replicas in `sale` | A second | Each takes | Together |
|---|---|---|---|
| Balances | 60,000 | 2 to 3 µs | 0.15 cores |
| Look-ups of records in memory | 18,000 | 2 µs | 0.04 cores |
| Look-ups of records on disk, by estimate | 6,500 | A page of the index, and then a block | 13,000 reads of the disk |

That is little for a replica's own disk. But the lab's five replicas share one, which does 60,000 to 75,000 random reads a second, and syncs five logs meanwhile.

## What we built

- **Flow queueing** (`replica/lookupqueue.go`). Light certificates share two jobs. Heavy ones take turns at three more. A job merges many queries, and repeats them one by one if it fails.
- **Reads overlap through the page cache.** A job asks the kernel for 16 pages ahead, and reads on one goroutine. Before, 32 goroutines each held one of the replica's six processors during a read, and the index was never cached.
- **Look-ups yield only to an overload that lasts.** One refused write used to cut them to 256 ids and an eighth of the time, for a second.

The storm's phase of `lookup-storm`, with 1 GB of history, on 16 cores of a busy machine. This is **one run each**, in milliseconds:

| Build | Failed reads | A quiet certificate's look-ups, p50 and p99 | Reads in its site, p99 | What the storm adds to its transfers' p50 |
|---|---|---|---|---|
| Before | 27,786 | 659, 950 | 1,614 | 2.5 |
| Flow queueing, with a goroutine for each read | 0 | 13, 29 | 98 | 6.3 |
| And the page cache | 0 | 11, 21 | 24 | 2.5 |

With `sale`'s mix at 300,000 transfers a second, one run each, the two changes took failed reads from 254,000 to none, and their p99 from 1,073 to 108 ms. Writes' p99 went from 60 to 84 ms, since the refused work was now done.

| Smaller change | Its own gain |
|---|---|
| An account is found, and its neighbours' attributes are hashed, before the lock | Execution waits 1.2, 1.2 and 1.0 µs for a balance (`BenchmarkRead`), of a whole read's 3.0, 2.8 and 2.9 (`BenchmarkGet`). |
| A block is read into a reused buffer | `BenchmarkLookup`, 32 ids: from 60, 67 and 71 µs to 51, 59 and 64, and a tenth of the garbage. |
| Segments stay open, as far as the limit on files allows | `BenchmarkReadAt`: from 9.9, 12.3 and 12.7 µs to 2.4, 1.9 and 2.0. With a limit of 20,000 files, connections take them all. |
| Recent runs of the index are read 32 KiB at a time | Not measured by itself. With the same for recent segments, reads' p99 went from 160, 86 and 79 ms to 69, 87 and 51, on two busy cores. |

Three changes were measured only together: the larger reads of the index, three jobs of at least 128 ids, and yielding only to a lasting overload.
The runs alternated, at `sale`'s full rates, with 1 GB of history, a wipe and a failover. The machine had 32 cores, but its host was short of processors.

| | Without those | With them |
|---|---|---|
| Failed reads | 4.1, 2.7 and 1.0 million | No report, 0, 0 |
| Reads' p99 before the wipe, ms | 1,230, 1,490, 553 | No report, 170, 179 |
| Writes' p99 before the wipe, ms | 354, 455, 203 | No report, 126, 117 |
| Reads' p99 in the rebuild, ms | 2,210, 2,000, 889 | No report, 451, 471 |

The first run with them ended without a report. Its output was not kept, so we do not know why.

## A storm that fills the disk

Flow queueing is fair among look-ups, but the log is in no such queue. In `lookup-flood` one certificate asks for more than the disk can find, and then a replica is wiped.
The processors grew idler and commits slower, at about 95,000 reads a second.

`replica/lookupguard.go` now cuts the heavy certificates' jobs, down to an eighth of one, while commits take over 1.25 times their usual latency and 1 ms.
It does so only if another certificate is writing, which gateways tell each other. The storm pays, in look-ups that wait or are refused. We did not count them.

These runs alternated, unchecked, on 32 cores, with two million accounts. The host took up to 19% of the processors in the first and third runs without the guard, and up to 8% with it. No call of a quiet certificate failed.

| | Without the guard | With it |
|---|---|---|
| A quiet certificate's p99 for transfers, ms: steady | 17, 11, 17 | 11, 10, 13 |
| In the storm | 40, 36, 42 | 17, 17, 22 |
| In the storm and the rebuild | 76, 50, 61 | 23, 26, 33 |
| Its p99 for look-ups then | 52, 35, 49 | 16, 16, 18 |
| Seconds until the wiped replica votes | 19.6, 17.4, 24.1 | 7.9, 8.8, 8.4 |

On 18 cores of a busy machine, one run each, the guard did less: the first three rows were 13, 46 and 71 without it, and 10, 22 and 44 with it.

## What failed, and what was not built

- **The rebuild's latency guard, for storms.** It changed nothing: 62 and 68 ms, against 46 and 71 without it, in one run each. It takes latency that stays high for a new baseline, which a storm then hides in.
- **Jobs that shrink to 32 ids on a slow disk.** They were meant to keep turns short, but left too few reads to overlap. In one run the neighbour of a wiped replica fell behind at 48,000 look-ups a second, and 54,000 reads failed.
- **Larger reads of recent segments** ([the patch](look-ups-beside-writes.patch), for d6207b6e). By arithmetic, a storm would begin by reading a gigabyte for each replica, in a few seconds, beside the log's syncs.
- **Guessing a block's offset,** to skip the segment's table. The table is a five-hundredth of history, so it is usually cached, and a wrong guess costs a read.
- **Balances without any lock.** A read adds its account up to the root of the hash tree, which every transfer changes.

## What binds it now

A p99 of 15 ms in `sale` was not shown. In those runs even writes had a median of over 50 ms, and the machine's processors waited 150 to 560 s a run for the host's. It needs an idle machine.

The disk binds a storm. The lab's five logs share one, so it overstates what a storm costs a real cluster, and the guard still leaves the quiet p99 in a rebuild at 2.1 to 2.6 times the steady one on 32 cores and 4.2 on 18, against an aim of 2.
