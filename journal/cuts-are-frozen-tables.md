# A cut is frozen tables of a checkpoint, and is hashed in the background

**Status: current.**

## The problem

A cut fixes every balance and open hold at one position. Any replica must serve it, also after a wipe. Its digest covers every record since the cut before. With ten million accounts it must not pause commits.

## Where it is kept

| Option | Cost |
|---|---|
| Keep the snapshot in memory | 4 GB for each cut of 500 million accounts, and a restart must load them all. |
| Files of its own | Rebuilding, scrubbing, repair and garbage collection would each need to learn of them. |
| **Tables that are written once, and that later checkpoints list again** | A checkpoint for each cut. All the rest exists. Pages come from a checkpoint that a peer has confirmed, so the digest is confirmed too. |

A batch of 8,000 cuts would be hours of hashing. So a cut is declined until a millisecond has passed for each thousand rows of the one before. A cut that is declined or repeated makes no checkpoint.

## Who hashes the records

The published encoding has accounts' ids, and history has ordinals. So each record costs two cache misses and a hundred bytes of SHA-256.

| Option | Verdict |
|---|---|
| Leave the records out | A changed memo, or two changes that cancel, would pass the audit. |
| Hash in execution | It would slow the serial stage for every transfer. |
| Hash when the cut is made | A day's records take most of an hour, and may have expired. |
| **Hash each segment in memory as it ends, from the first cut on** | Chosen. Checkpoints store the state of the hash. It took 0.13 of a core at 360,000 records a second. A restart hashes the records up to its bookmark again. |

So a log's first cut covers no records, and a log without cuts pays nothing.

## Figures

`BenchmarkCut` at c3e27c1a, ten million accounts, three runs on an idle machine of 32 cores: execution spends **0.15, 0.17 and 0.17 ms**, and the background 0.80, 0.79 and 0.85 s.

In [the three runs of a cluster](open-holds.md#in-a-cluster), at 120,000 transfers a second, the slowest commit during a cut took 5, 6 and 9 ms. Without a cut it took 8, 9 and 25 ms. The first page could be read after 2.4 to 2.7 s.

The scenario `cuts` has five replicas on one real disk, and an auditor who reads the cut. Two checked runs on a busy machine both missed its target of 1 ms more at p99.
At 5cdcd7a5 the longest gap went from 12 to 16 ms, and p99 from 32 to 40 ms. At 4e04b019 there was one gap of 387 ms, while a search for retries was slow. The disk was shared with other work, and we did not find the cause.

## What failed

The first version gave hashing a queue of its own, and ran it before all other flushing. Every test passed. Under load, with 2.4 million holds open, **a cut stopped commits for over 5 s.**
Sorting and hashing the holds takes that long. Meanwhile no history was written, nor any checkpoint that was already under way, and either can stall execution.

Three changes mended that, and were measured only together. Hashing takes its turn in the one queue of the disk's work, which also deleted two locks. Writes of history overtake it once they pile up. A cut's checkpoint does not count against the regular ones.
The slowest commit during such a cut then took 60 and 45 ms, against 45 and 56 ms under the same load without one. `TestExecutionDoesNotWaitForACut` holds the last two rules.

A cut then still stalled execution if two regular checkpoints fell due before it was written. Hashing has since got [a lane of its own, and more checkpoints may wait](delta-checkpoints.md).
