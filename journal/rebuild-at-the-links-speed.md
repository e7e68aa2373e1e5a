# A rebuild at the link's speed

**Status: current.**

**The problem.** At 550,000 transfers a second a rebuild copied 100 to 270 MB/s, so 2 TB would take hours on 10 Gbit/s. The aims, from wipe to vote, were 600 MB/s under that load
with p99 under 15 ms, 1 GB/s when idle, and 1.05 times the ideal time on 1 Gbit/s. **All three are missed.** The middle of a copy now reaches the link's speed if the disk allows it.

## The roofline

10 Gbit/s carries 1.18 GB/s, which is 20 million ids a second. SHA-256, AES-GCM and a prototype's index in two passes need 2.2 processor-seconds for each GB, without I/O.
The receiver now takes about 9 with half the ids random, of which a third is in the kernel when the data is in memory. It took about 9.4 before. So the gains below come from parallelism, and hardly from less work.

The lab's one virtual disk moves about 1.3 GB/s in all, and a copy both reads and writes on it. Beside five busy logs it let a copy have 300 to 350 MB/s.

## All the changes together

The builds ran alternately on an idle machine of 32 cores, unchecked. "Without" is 4eb910d1 with the changes of this page and of [the page on thinning](thinning-stopped-commits.md) reverted.

| 4 GB of history | | Votes after, s | p99 during the rebuild, ms | Writes refused or unknown meanwhile |
|---|---|---|---|---|
| `targets/sale` without reads, on disk | without | 29.5, 26.4, 27.6 | 852, 602, 668 | 1,097,976; 489,359; 142,505 |
| | 4eb910d1 | 27.4, 20.6, 20.5 | 125, 60, 47 | none |
| The same, in memory | 4eb910d1 | over 25; 10.2, 8.2 | 57, 46 | none in the two that ended |
| `rebuild-idle`, on disk | without | 17.4, 16.4, 16.2 | 78, 8.6, 9.7 | |
| | 31ef2e58 | 14.2, 11.7, 12.9 | 16, 15, 27 | |
| The same, in memory | without | over 21; 10.9, 10.8 | 7.6, 6.9 | |
| | 31ef2e58 | 8.2, 5.6, 5.8 | 8.8, 8.3, 9.0 | |

The first run in memory spent most of its time in the kernel, probably touching memory that the virtual machine had never used. The gain in `sale`'s p99 is probably the thinning's:
p99 before the wipe fell too, from 196 to 1,614 ms to 32 to 35. **The cost:** on a shared disk, a nearly idle cluster's p99 rises more than it did, for a shorter time.

## Each change

Each row takes one change out of 31ef2e58. The rows ran in turn, three times: `rebuild-idle` with 3 GB and a million accounts, in memory, on 16 cores of a busy machine.

| Taken out | Votes after, s | The change gains |
|---|---|---|
| Nothing | 6.51, 5.71, 5.55 | |
| The faster slow start | 8.39, 7.80, 7.10 | 1.8 s, part of which repays the lower first rate |
| Compaction during a short copy | 7.29, 6.72, 6.41 | 0.9 s |
| Six chunks at once | 7.31, 7.02, 6.04 | 0.9 s |
| The donor's wait of 20 ms | 6.23, 6.02, 5.40 | nothing here; it is for a real disk under load |
| A second job of indexing | 6.26, 5.67, 5.40 | nothing here. In one run each under load, up to 9 segments waited without it, and up to 5 with it. |
| Sixteen processors in place of six | 5.86, 5.61, 5.39 | nothing here. On the idle machine, one run with six took 6.3 s, beside 5.4 to 5.9. |

- **A pipeline.** Six chunks are read, or verified and written, at once. A segment's sync holds up no chunk of the next.
- **The donor's limit.** Any outstanding read used to count as a saturated disk. A busy donor fell to 26 to 90 MB/s, and took half a minute to recover. Now a read must take 20 ms.
  In `donor_test.go`, the old signal holds a sound disk to a quarter of the link. A prototype's 100 ms **fails the other way**: a receiver asks only 40 ms ahead, so a slow disk had a queue at every tick.
- **Slow start** multiplies the rate by e every 0.25 s on a short path, and did so every 0.8 s. In the model it queues commits for 5 to 12 ms, once.
  The latency guard took its baseline too late for that, so it now judges every 120 ms, and trips in a quarter of a second if latency is twice its limit.
- **The index.** A scan steps over a plain transfer, the hash is inlined, and filters are filled a block at a time. `BenchmarkIndexCopied` went from 146, 160 and 161 ns an id to 128, 120 and 122, on a busy machine.
  The change to the filters alone measured no gain in `BenchmarkAddSegment`; they still take 40% of a run's building. Kept receipts are no longer sorted all at once: 201, 204 and 171 ns an id became 105, 119 and 103.
- **Compaction during the copy.** In `ingest_test.go`, a short copy of random ids leaves 3 to 6 bytes an id to write at its end, and left 7 to 14. A long copy of UUIDv7 ids runs 3.7 compactions at once, and ran 1.5.
  At first a starved index compacted early too, and made large runs with too few filters.
- **The lag meter** counted a blank replica's first report as work at a pace of zero, so an overload was cut to 54% however fast the copy ran. Now only a slow copy does that. This has a unit test, and was not timed at 1,000,000 a second.

## Distant sites, and a surge

`rebuild-distant` was written for a report of refused writes and a p99 of 3.6 times the usual. With memos of 1,000 bytes it showed one fault, and the model of the link another.

| Fault | Before | After |
|---|---|---|
| A gateway measured the cluster's throughput only when its own batches were answered. So a rebuilt replica met its clients with the limit of an idle cluster, 3 MiB, which the others' writes already exceeded. It now follows the log until its first answer. | 2,021 writes refused just after the vote | none; one run each |
| A copy began 24 MiB/s above the log's growth, whatever the link had free. It now begins 8 MiB/s above, and so does a donor that joins later. | A queue of 60 ms at 250 Mbit/s, and 200 to 300 ms at 100 | 8 to 19 ms, and 33 ms |

The scenario's target for p99, 1.1 times the steady value, was still missed in every run, all of them on a busy machine. In a trace, p99 was 3 to 15 ms above its steady value, with two spikes of 300 ms whose cause we did not find.

In `rebuild-surge`, 65% of the surge committed before, and 99.2% after, with nothing refused. Those are single runs on a busy machine, with 2 and 1 GB of history, and other work on commits lies between them. p99 was 142 ms, against an aim of 50.

`rebuild-distant`, `rebuild-surge` and `rebuild-peak-donor-dies` kill a donor midway. Those and `rebuild-slow-donor` each ran once, checked, with 1 GB, and kept every promise. The slow donor sent 5% of the copy, and no call failed.

## `wide` and `sale`

One unchecked run each, at 2f5fd85c or soon after, with the data in memory. The 18 cores were over 90% busy, so these understate a larger machine.

| | Failed calls | Result | The receiver's profile |
|---|---|---|---|
| `wide` | 0 | A restart voted after 13.6 s: 5.9 to open, and 7.7 to catch up. A wipe took 17.9 s for 6.5 GB. | Loading accounts 38%, the index 26%, SHA-256 11% |
| `sale` | 0 | The copy ran at 268 MB/s, against a target of 400. | Writing files 35% |

A donor spends 0.9 s on compressing each gigabyte. An earlier run of `wide`, on a disk, had four million failed calls before any fault. They did not recur in memory, and their cause is not known.

## What failed

- **One rule for pacing.** We let a receiver that is behind merely stop asking, so that only delay to commits would set the rate. The rate ran to 1.5 GB/s while the disk took 0.6. When commits then slowed,
  backing off had no effect for nearly two seconds. So the three signals remain. To repeat it, drop `backlogged` from `Receiver.tick`.
- **Six indexers in one job.** The disk's reserve grows with their number, and a replica with barely enough space never finished its copy. A second job now runs only with 1 GiB to spare.
- **Preallocating files, or writing to several at once.** On this disk all forms gave 1.0 to 1.9 GB/s, with no order among them.
- **Letting an idle gateway run its usual measurement.** That also refilled its burst allowance, and a write failed behind a very thin link in the simulator.

We did not build the index in two passes through buckets. UUIDv7 ids are already written only twice: a model of 500, 4,000 and 31,000 segments wrote 15, 27 and 30 bytes an id.
Random ids are written about five times, which would bind on 10 Gbit/s, but not on 1.

## What binds now

- **On the lab's disk,** the disk, and the latency guard.
- **In memory,** the two ends. Of 5.7 s, the start and slow start take 1.4, the last segments' indexing 0.8, compaction 0.9 and the install 0.25. Under load, p99 is 27 ms before the wipe.
- **In `targets/floor`,** the bytes. The replica voted after 23.3 s, twice, on a busy machine, against an ideal of 20.4. It had to copy 2.63 GB, where the ideal counts the 2.41 GB of the checkpoint at the wipe.
  At the link's rate that alone takes 22.3 s. The difference is about the size of the receipts that the accounts' openings leave as they expire meanwhile.
