# A rebuild prefers donors outside the quorum, and indexes segments from memory

**Status: partly superseded.** The stop of execution that is left open at the end was [fixed later](one-checkpoint-at-a-time.md).
The preference is now one of [two fixed weights](fixed-donor-weights.md).

We traced why a rebuild raised the p99 latency of commits. The causes were needless reads of the shared disk, and a donor that
every commit was waiting for. The receiver now indexes segments from memory, and asks mostly the followers that commits don't wait
for.

**Older words on this page,** and what they mean:

- a *bystander*: a follower outside the quorum
- to *cut* an entry: to propose it
- a *gate*: a shared Bloom filter
- a *merge*: a compaction

---

**The problem.** With a follower copying at 1 Gbit/s, p99 in the primary's site rose by 1.5 to 3 ms, where about 1.7 is allowed,
and now and then one second was far worse. We had [failed to find out why](compress-and-pipeline-rebuilds.md#what-the-rise-in-p99-is-made-of), and had ruled
the disk out, because a replay of the receiver's writes beside four syncing logs cost almost nothing.

All figures are single, *unchecked* runs of `rebuild` on one 32-core virtual machine that had other work. [The tracer](page-faults-and-deletion-off-the-commit-path.md) split the slowest
fortieth of entries into stages, and the kernel traced every request to the disk.

## It was the disk after all

Of the 2.8 ms by which the slowest entries were late, 2.6 were a follower's log write and its wait for the one before. All four voters' logs were
slow together. The virtual disk serves one request at a time, and the five logs alone keep it busy for four fifths of the time. The replay had
left out most of what was on it: a copy of 115 MB/s came with 300 MB/s of reads and 230 of writes.

| | MB/s | Change |
|---|---|---|
| Donors read, and the receiver writes | 115 and 115 | None is possible. |
| The receiver read each segment back, to index it | 115 | It keeps the chunks in memory until then (76f0445). Two segments may be arriving and two waiting; any more are read back as before. |
| Four scrubbers | 32 | They rest while anyone copies at speed (76f0445). Donors check all that they read anyway. |
| Merges of the index, on the receiver and on the voters | the other reads, and as much written | [Shared Bloom filters](shared-bloom-filters.md) made them needless up to 400 million random ids. |

## The preferred donor was the worst one

With one western replica gone, every commit waits for the other, and that was the donor that we asked first. Forcing one donor for a whole run:

| Donor | From an entry's cut to its execution, p50 / p99 ms | Clients in the east |
|---|---|---|
| The receiver's neighbour | 3.40 / 6.2 | 5.12 / 9.5 |
| The far site's replica | 3.23 / 5.8 | 4.77 / 8.3 |

Our earlier trial had found the same 0.3 ms at p99, and dismissed it. A follower now says whether commits go without it, which it can tell from the
primary's beacon. Such a *bystander* is asked for eight shares to the others' one, and a neighbour that commits wait for no longer goes first (7d0aa9e).
**This departs from "own site first",** and loads a link between sites that no commit waits for, in order to spare a processor that commits do wait for. The
far site supplies 70 to 80%. If it crawls, the others take over as before.

## One bad second was our own

Near its end a rebuild asks for a fresh checkpoint. The primary declined if one was recent, but went by the last *finished* one, and a checkpoint takes
over a second to write. If the request fell in that second, two were unwritten, and execution then stops on every replica until the first is done.
We traced 26 ms of that. It would explain the run of `site-fire` that paused for 444 ms with no change of view, but so would a stall of the disk, and that run's report can't tell them apart.
The primary now declines while one is being written, or is about to be (c6d9b54).

## What made no difference

Each of these was switched on and off every 370 ms within one run, so that the machine's changes of speed affected all alike. None improved p50 by more than 0.1 ms,
or p99 by more than it varied by itself.

- Bulk reads and writes in pieces of 64 KiB, not 256; or at idle priority; or both.
- Fewer, larger log writes on the replicas that have time to spare.
- Time slices of 0.1 ms for the replicas' threads, or idle priority for the rebuilder's.
- No slack on the threads' timers, which Go's scheduler uses when it steals work.
- Entries at steps of 100 or 60 µs, not 150. The least step made the rebuild's p99 worse.

We also guessed that the first touch of a huge page kept the kernel's flush worker from its core. In a whole rebuild that worker waited over 4 ms once.

## What is left

The published runs were made with the machine otherwise nearly idle. While it had other work, most of the *unchecked* runs made along the way still missed the worst second, and
some of the latest missed p99 too, once with 6.3 → 13.2 ms.

`boundReplay` still asks for a checkpoint by the last finished one, as the rebuild did, so by reading it can cause the same stop. That has not been seen in a trace, or changed.

On five separate machines, with a disk each, [these changes showed no gain](checks/separate-machines.md#eight-cores-each-at-b248f60) in p99, and no loss.

Now and then the disk itself stands still for 15 to 30 ms, with every replica's request on it, in steady phases too. One such stall makes a second's p99 miss its
limit, and no replica can answer without its sync. One spell lasted half a second; we did not find what sets them off. Five disks would not stall together. [Performance](../docs/performance.md) has the figures.
