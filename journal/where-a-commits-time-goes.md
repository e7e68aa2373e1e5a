# Spacing stays as it is, because a commit's time goes to wake-ups

**Status: current.**

## The problem

At 21020fdc, steady p99 was nearly twice that of cf594d3. And even with [answers in one round trip](answer-where-the-client-is.md), p50 at the reference load is 3 ms or more above the links' 2 ms.

## What doubled p99

**We found no single cause.** These are runs of `steady`, 10 s each and unchecked, on a virtual machine of 32 cores that ran nothing else. Its host was busy, though.
Cells are for the primary's site, in milliseconds, in three alternating rounds.

| | p50 | p99 | The generator's own lateness, p99 | The busiest replica's cores |
|---|---|---|---|---|
| cf594d3 | 5.1, 5.8, 4.8 | 9.7, 11.6, 7.3 | 0.6, 1.4, 0.4 | 2.45, 2.20, 2.40 |
| 21020fdc | 5.7, 7.6, 6.0 | 9.2, 25.2, 10.4 | 0.5, 2.6, 1.0 | 2.76, 2.45, 2.79 |
| … with no wait for a hash | 6.8, 5.9, 5.6 | 15.6, 10.2, 13.8 | 1.7, 1.2, 1.2 | 2.42, 2.59, 2.64 |
| … and no compaction, and a tenth of the lab's polls | 11.4, 7.9, 5.7 | 47.9, 29.8, 9.7 | 6.4, 5.1, 0.7 | 2.09, 2.27, 2.63 |

In these twelve runs p99 follows the generator's lateness, at roughly 6 ms plus six times that lateness, whatever the build. The generator is late when its threads wait for a processor, and a commit needs many such wake-ups.
So compare two runs only if their generators were equally late. At 0.5 to 0.6 ms, the two builds have the same p99, and p50 is 0.6 ms higher at 21020fdc.
That build also uses an eighth more processor time, which on fewer cores makes every thread later.

The chosen witness explains part of the rest. In one pair on 16 cores, removing the wait for it took p50 from 6.6 to 6.0 ms, and p99 from 14.8 to 12.9.
Unasked hashes gave 6.2 and 12.3. At 5,000 transfers a second they took p99 from 6.5 and 6.8 ms to 4.9 and 5.2.

**The lab's own part** in the calmer runs: the link emulator delivers 0.08 ms late at p50 and 0.5 to 1.0 ms late at p99, twice in each commit. The generator sends 0.4 to 1.0 ms late at p99. We changed neither.

## A trace

One run at 120,000 transfers a second, on 16 cores of a busy machine, with data in memory. [The tracer](where-a-commits-time-goes.patch) is not part of the product. Cells are medians in milliseconds, so they do not add up.

| The request enters at | The primary | The near site | The far site |
|---|---|---|---|
| Wait to forward | 0.04 | 0.23 | 0.36 |
| Forwarding, less the link, and the wait for an entry | 0.40 | 0.87 | 0.88 |
| The entry's way back, less the link | | 0.52 | 0.58 |
| From the entry to its commit, less the links | 1.11 | 0.48 | 0.75 |
| Execution, with its hand-offs | 0.38 | 0.32 | 0.36 |
| Wait for a second hash | 0.06 | 0.24 | 0.88 |
| Links | 2 | 2 | 12 |
| In the replicas, in all | 4.37 | 5.22 | 16.42 |
| As the site's clients saw it | 5.79 | 6.56 | 17.79 |

Each message between sites takes about 0.5 ms more than its link, and one within a site takes 0.2 ms. The client and its port take 1.3 ms. Those are wake-ups, system calls and the emulator.

## Spacing

The two waits for batching cost 0.4 to 0.6 ms. We tried other steps for [the spacing](paced-batching.md). Cells are p50 in the primary's site and the near site.

| Steps for forwards and entries, µs | Simulated | Packets a second | Real, at 120,000/s | Cores, mean of five |
|---|---|---|---|---|
| **80, 150** | 2.96, 3.05 | 41,000 | 6.2, 7.0 | 1.86 |
| 30, 150 | 2.93, 2.99 | 44,000 | | |
| 1, 150 | 2.86, 2.89 | 53,000 | 6.2, 6.6 | 1.97 |
| 80, 60 | 2.77, 3.07 | 60,000 | | |
| 1, 60 | 2.76, 2.78 | 74,000 | 6.1, 6.8 | 1.98 |
| 300, 400 | 3.23, 3.27 | 25,000 | | |

In a second traced run, steps of 1 and 50 µs saved the primary 0.16 ms of waiting, and lost 0.25 ms on the way to the quorum. The near site gained 0.3 ms, for 7% more processor time.
The other way, steps of 300 and 400 µs at 5,000 transfers a second saved a tenth of the processor time, and cost 0.25 ms.
Each is the same small trade, and each real figure is from one run. So the steps stay.
