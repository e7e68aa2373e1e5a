# A checkpoint writes a delta and a share of the balances, and loads on many cores

**Status: current.**

## The problem

Every checkpoint rewrote every balance, in the queue that also writes segments. At 21020fdc, with 500 million accounts, that took 13.6 s, and 550,000 transfers a second make a checkpoint every 5.8 s.
Loading decoded on one core, and took 39.5 s. A cut would have stalled commits from about 50 million accounts.

One interval changes 1.2 million balances under Zipf 1.1, and 6.4 million if traffic is uniform. That is 6 to 26 MB, but it touches 74 to 100% of the pages.
The state is 12.4 GB, so a disk that reads 2.2 GB/s can't load it in under 6 s.

## The options

Only the chosen design was built. The others were judged by arithmetic.

| Option | Verdict |
|---|---|
| A longer interval | 2 GiB carried the load with 100 million accounts, but lengthens the worst restart, and is fixed at the founding. |
| Write the pages that changed | Nearly all have. |
| A dirty bit for each account | A cache miss for each posting. And the balances must be read later, so execution still copies every page: 0.8 GB in half a second, at 100 million. |
| **A log of changes in memory** | An append misses no cache, and took 0.07 s of a replica's 25 processor-seconds. The snapshot shares only the pages that it rewrites or verifies. The log takes 12 bytes a change, or about 77 MB. |
| Merge deltas into parts on disk | Needs no snapshot, but one damaged delta would stop checkpoints. |
| A chain of deltas for each range of accounts | Holds no dead rows, but writes 32 times as many files. |
| **Rewrite the oldest parts in turn** | Bounds the chain at 32 deltas, and at four rows for each account. |

A delta has the final balance of every changed account, even in a part that is rewritten. So loading applies all deltas in order, and never asks how old a part is.
The plan depends only on the previous manifest and the number of postings, which a bookmark's replay gives again.

Parts and the hashing of cuts got a lane of their own. That deleted the extra room which the queue of segments was lent during a checkpoint.
A cut still reads all accounts, as its digest demands. Later checkpoints are now cheap to hold, so one more may wait behind it for every 12 million rows.

## What each change gained

`BenchmarkManyAccounts` has uniform traffic, the worst case for deltas.

| Change | Measured on | Before | After |
|---|---|---|---|
| Deltas: a checkpoint, s | 20 million accounts, two busy cores, alternately | 0.90, 0.61, 0.54 | 0.45, 0.36, 0.39 |
| | 100 million, 16 cores, one run | 2.8 | 0.48, and 0.59 at worst |
| | 500 million, 32 cores, 33 checkpoints of one run | 13.6 | 0.88, and 1.96 at worst; 52 MB |
| Parallel loading, s | 20 million, two busy cores, alternately | 5.3, 3.6, 3.1 | 3.4, 3.4, 3.9: no gain without cores |
| | 100 million | 8.3 | 3.9 |
| | 500 million, with a full chain of deltas | 39.5 | 10.7 |
| Openings prefetch their cells in one loop, s | 10 million, one run each | 5.0 | 3.8 |
| Thinning prefetches, on three workers, ns a record | random ids, two cores, one run each | 610 | 310 |

At 100 and 500 million, "before" is an earlier measurement of 21020fdc with another program, on nine cores. Two thirds of the decoding of attributes is now insertion into the table of accounts, mostly cache misses.

## What it costs

- A part of the balances lives for up to 32 checkpoints. If it is damaged, the previous checkpoint seldom helps, and a peer must repair it, as with attributes.
- A peer's manifest no longer vouches for idle balances. So verification now compares them with the hash tree, which also finds two errors that cancel.
- Verifying 500 million accounts reads 29 GB. A checkpoint takes 16 million in turn, and a timer completes the round in about 30 s.
- An account still takes 68 bytes. The spare page of balances, 8 of those, now serves mainly cuts. So [a restart on slow memory](bugs/promise-restart-outlasts-p5-on-slow-memory.md) touches as much memory as before.
- Amended accounts and open holds are still written whole, and load on one core.

## The targets are still missed

Five replicas and their clients shared one machine of 32 cores and one disk, on a busy host. Each row is one run at 40ea5266, with 100 million accounts and 550,000 transfers a second offered.

| | Committed a second | p99, ms | Votes after, s |
|---|---|---|---|
| `wide-second-failure`: the first 25 s | 405,000 | 1,835 | |
| A wipe, and a donor killed in the middle | 465,000 to 552,000 | 34 to 696 | 51 for the wipe, 33 for the restart |
| The 3 s after that | 551,000 | 35 | |
| `sale`: steady | 501,000 | 1,122 | |
| A wipe | 381,000 | 1,589 | not within its 90 s |

The aims are 15 ms, 20 s and 15 s. The first run was checked: 38 million writes and 501 million balances showed no violation.

Checkpoints are no longer in the profile. In `sale` a replica used 3.5 cores: execution 0.58, system calls 0.65, look-ups 0.33, thinning and the index 0.2, and posting lists 0.18.
The restarted replica loaded in 5 s, and spent the other 28 s catching up.
What caused the gaps of a second was not traced. The likely cause is that the runs begin with 43 million or more openings about to expire. Each leaves a receipt, so a thinning has twice as many records as an interval of transfers.
A wipe also copies and indexes those receipts: 7.2 GB in all, of which the accounts are a third.
`wide` itself has no undisturbed run at that commit.

## What went wrong on the way

- **The first runs stalled for 10 to 15 s.** The preload expired 57 million openings at once, and the run waited for that one thinning. The lab now ends it first, which is no gain of the product.
- **A restarted replica loaded its accounts twice.** Its peers had trimmed their logs meanwhile, so it copied a checkpoint. Replicas now keep one more interval for every 33 million accounts, and the next restart needed no copy.
  A replica that is away for longer still builds a second set of accounts beside its old one.
- **Loaded parts counted as unindexed segments,** and sixteen at a time paused the copy.
- **One snapshot of 500 million accounts paused execution for 117 ms.** It allocated a list of all pages, which is now reused. That was not measured again.
