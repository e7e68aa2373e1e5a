# One filter covers the whole id index while memory is ample

**Status: current.** Tiered compactions now [do count on the wide filter](where-the-bytes-go.md).

## The problem

With random ids, `capacity` was 1.43 times that of 862f73da. The machine's processors bind it, so each 100 ns that a replica saves is worth about 4%.
At the peak, on 18 saturated cores, a follower spent 2,100 ns on a transfer, and storage took half of that.

| ns for each transfer, at 02cad75c | Random ids | |
|---|---|---|
| Flushes and splits of the index | 295 | of which 115 set the filters' bits, twice for each write |
| Thinning | 260 | flat: accounts 60, digests 45, reading 45, receipts and SHA-256 60 |
| The search | 230 | about eight cache misses: two shared filters during a split, their false positives, the runs of the start, and the partition |
| Writing segments | 145 | SHA-256 55, and the kernel 60 |

`bench/peers` showed a surprise: with UUIDv7 ids, a follower spent 165 ns in `checkRuns`, which we had believed idle. At two million ids a second, a new id shares its second with the newest runs.
And one random account id in 64 looks like a UUIDv7, so the runs of the openings have timelines that cover every date. Each id searched those timelines by bisection.

## Each change

The benchmarks ran old and new side by side, once, on a busy machine.

| Change | Measured by | Before | After |
|---|---|---|---|
| The filters' bits are computed with AVX2. The format is unchanged. | `BenchmarkAddToBlock`, ns a bit pair | 1.7 | 1.0 |
| A timeline in memory knows its last millisecond, a sealed memtable is skipped by its timeline, and a run's filters are probed in bulk. | `BenchmarkGrowingIndex`, the search for a UUIDv7, ns | 54 | 33 |
| | The same for a random id | 94 | 87 |
| | False reads in a million UUIDv7 | 49 | 0 |
| **Widening:** one shared filter covers every run. | The search for a random id, up to 127 million ids | 146 | 73 |
| | Writing the index, which includes widening | 195 | 209 |
| | False reads in a million | 112 | 5 |
| Thinning hashes a block's bodies while the next block's accounts load. | `BenchmarkThinning` | 283 | 261 |
| Thinning copies an id without putting a struct together, and has a fast path for the usual receipt. | The same | 234 | 197 |
| [Recycled files](recycled-segment-files.md) | Writing segments to memory, in profiles | 145 | 83 |

At 42e48d0f, `capacity-random` carried 1.76, 1.77 and 1.64 million on 32 cores, unchecked, with phases of 20 s, while the host took 0.2, 7 and 13% of the cores. The runs of 862f73da beside those failed to start, so they give no ratio.
One pair on 18 saturated cores, with phases of 22 and 16 s, gave 1.11 million for 862f73da and 1.64 for 6cc363bc: **1.48 times, which misses the 1.6 that we need.** That is without a profile-guided build. In that pair the new server refused far more of the overshoot: 1.4 million calls against 39,000.
A checked run at 400,000 a second, with 70% random ids, expiry, a power cut that tore writes, and a wipe, kept every promise (4563458c).

## Widening

The shared filter used to cover only the flushes since the last split. Now a compaction's output inherits the filter of its inputs. When that filter is three quarters full, background work makes one that is four times as large, and reads the runs into it.
The same work adds the runs of a restart or a rebuild. Each id is read about once more, at the pace that new ids allow.

The filter may take an eighth of the index's memory, and at most 1 GiB, which is 700 million ids. A larger index works as before, so **this does nothing for the largest histories.**

**Wrong guesses.**

- *The policy may count on the wide filter.* It then compacted less, and an index that was reopened, or had less memory, cost 0.12 reads an id where the test allows 0.05, and 9.8 where it allows 6. Compactions and the other filters are now planned as if there were no widening.
- *A quarter of the memory is affordable.* Just past the size at which the filter is given up, the gateways' reads in the budgets rose from 15 to 90 for 1,000 ids. With an eighth they did not rise. The benchmark above had a quarter.

**No gain.** Coding a page's entries in bulk, and a branchless pass before the insertion sort, gave 140 ns against 145 for writing, and 78 and 73 against 82 and 71 in `BenchmarkAddSegment`. We dropped both.

## Not built

- **All seven filters in one pass,** with one word chosen for all of them. Their loads would then be correlated, which by arithmetic gives 2.6 times the false positives, and 1.5 times with four filters.
- **A digest of ordinals in kept receipts,** which would spare thinning the accounts, about 90 ns. A retry would be compared through the table of accounts, and a corrupt table could then turn it into a conflict that no peer checks.
- **Fewer filters for young runs.** The shared filter lets one id in 83 through to 36 runs, so each needs six.

## What binds now

Writing: every id is written twice, with seven filters that are each built twice. Then thinning, whose profile is flat.
