# Leads in storage that had never been traced

**Status: current.**

One of these six was a bug that was still open.

| Lead | Verdict |
|---|---|
| A restarted replica took 50 and 60 s to vote in `rot-in-the-dark` | Fixed earlier |
| Donors rewrote their index without pause at 2 TB | Finite work, and no bug |
| `MarkDamaged` is quadratic | True, and harmless |
| Nothing scrubs `wal/promise` | [Fixed earlier](../bugs/storage-scrubber-misses-a-deleted-segment.md), with a test |
| Nothing scrubs the previous checkpoint | Likewise |
| Nothing scrubs `postings/` | [A bug, now fixed](../bugs/storage-scrubber-skips-posting-lists.md) |

## The slow vote

[An earlier entry](../no-walks-over-all-segments.md#the-slow-restart) had reproduced such a delay on a slow disk, and removed its cause: small runs of the index were read one block at a time.
One more run with three replicas, on three processors, passed in 80 s. Every replica that restarted on its own disk voted within 16 s, by the steps of the scenario. The first two runs were not examined, so the same cause is likely and not proved.

## The index of the donors

A run of UUIDv7 ids counts for a 64th of a check, and tiered compaction begins above eight checks. So a long history of such ids rests at the limit, with over 500 runs.
[The load](../generated-history.md) had half its ids random, and a run with random ids counts at least eight times as much. Each new run then passes the limit, and old runs are merged to make up for it.

A model ran the real index with 6,000 segments of 300 UUIDv7 ids, and then that load.

| New ids, as a share of the history | Old runs | Share of the old ids written again |
|---|---|---|
| 0 | 549 | 0 |
| 5% | 206 | 6% |
| 17% | 99 | 8% |
| 100% | 92 | 12% |
| 200% | 36 | 71% |

So the work ends. It had no pause because it is paced: 120,000 new ids a second allow 0.84 GB a minute, and 0.65 was seen. The run of 2 TB was not repeated.

## The marks of damaged files

With 32,000 files marked, which is every segment of 2 TB, one more mark took 6.6 ms and one repair 2.8 ms on a busy machine. Each belongs to a segment of 64 MiB, which takes 54 ms to fetch at 10 Gbit/s.
A start marks all missing files in one call. The code stays as it is.

A rebuilt replica still refuses long statements until it has made its posting lists. That is by design, and its error says to ask another replica.
