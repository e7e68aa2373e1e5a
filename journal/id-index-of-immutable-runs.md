# The id index is made of immutable runs with Bloom filters, and is not a general LSM tree

**Status: partly superseded.** Compaction is now [lazier](less-write-amplification.md), and
old runs are [partitioned by hash](partitioned-id-index.md). The figures for fifteen billion ids no longer hold.

Every operation must look for its id among up to billions of retained ids. We built the index twice, once on Pebble and once as
our own immutable files with Bloom filters, called *runs*. We measured both, and kept the runs.

**Older words on this page,** and what they mean:

- a *gate*: a shared Bloom filter
- a *merge*: a compaction
- to *probe* or *ask* a run: to check its filters
- the *screen*: the duplicate pre-check
- the index's *table*: its memtable

`scripts/indextrial` has been deleted; at e3f153ca it is `internal/testing/indextrial`.

---

**The problem.** Every operation looks its id up, is nearly always told "absent", and adds it. That
must keep up with 1,000,000 a second and with a rebuild, never stall a commit, and cover all
retained history in bounded memory. An early trial of Pebble cost 21 µs of CPU a random id, but it
was hardly tuned, so we built both behind one API.

- **Runs** (`internal/storage/idindex`, first in 0e3bc4b): hash tables for the newest ids, then
  immutable files with filters in memory, merged in the background. UUIDv7s are kept apart.
- **Pebble v2.1.7** (`internal/storage/lsmindex`, added in e684dd9, removed in ee4c82b): a database
  for each class of id, hashed keys, 16-bit Bloom filters, no WAL or compression, sorted batches
  spread over goroutines, ingestion for copied segments, and the page cache on top of the same 1.5 GiB.

## Alone

`scripts/indextrial` (at e684dd9, `internal/storage/idindex/trial`, with `-pebble`): index 46 million
ids newest first, reopen, take 120,000/s in batches of 100 for 20 s, then go flat out in batches of
1,000 for 15 s, with expiry and 1% retries. Three clocks in 1,000 are badly wrong, which hurts Pebble:
its files of ordered ids then overlap. One run each, the three kinds at once, on a busy 32-core
machine; the runs as of b4f43e9.

| Runs / Pebble | Random | Time-ordered | Mixed |
|---|---|---|---|
| Flat out, million ids/s | 2.6 / 0.29 | 4.6 / 0.47 | 3.0 / 0.48 |
| CPU an id flat out, µs | 0.52 / 15.3 | 0.35 / 8.9 | 0.49 / 12.1 |
| CPU an id at 120,000/s, µs | 2.9 / 13.2 (reached 81,000/s) | 2.2 / 4.7 | 2.6 / 8.3 |
| A batch of 100, p99, ms | 0.53 / 2.9 | 0.20 / 0.87 | 0.38 / 1.9 |
| The same, p99.9 | 2.4 / 4.4 | 0.99 / 2.1 | 2.2 / 5.3 |
| The same, worst | 204 / 83 | 195 / 9 | 12 / 39 |
| Bytes written an id, flat out | 40 / 163 | 27 / 88 | 39 / 152 |
| Disk an id, bytes | 15 / 28 | 14 / 26 | 19 / 25 |
| Peak memory, MiB | 418 / 752 | 418 / 211 | 389 / 522 |
| Indexing the history, s | 4.9 / 27 | 5.3 / 25 | 6.0 / 25 |

The 200 ms stalls led us to a bug, described last below. With 220 million random ids the runs were
fed the history in 24 s, reopened in 0.63 s, peaked at 819 MiB, and took 1.04 million ids/s while
still merging what the rebuild had left (1.53 million in an earlier run, with nothing left).

## In five replicas

`steady` on `harborline`, 25 to 30 s, unchecked, both built from b4f43e9. Other work shared the
machine throughout, so the CPU says more than the latency does.

| | Load average | p50 / p99 in the primary's site, ms | Cores: primary; followers | Peak memory, GB |
|---|---|---|---|---|
| Runs | 50 | 4.2 / 10.1 | 2.8; 1.5–1.9 | 1.8–1.9 |
| Runs | 30 | 3.9 / 582, with a view change | 3.3; 1.7–2.1 | 1.6–1.9 |
| Pebble | 35 | 5.6 / 21.5 | 4.2; 3.0–3.4 | 2.1–2.2 |
| Pebble | 95 | 30.7 / 237 | 2.2; 1.9–2.0, starved | 2.1–2.3 |

Our first pair for `rebuild` ran at a load average of 60 to 120, and showed nothing. We repeated it at fdafbce, with
e684dd9's `lsmindex` put back: 2 GB retained, 22 cores to themselves, every run below. The ideal is 19.8 s.

| | Votes after, s | p99 in the primary's site, steady → rebuild, ms | Cores, all five | Peak memory, GiB |
|---|---|---|---|---|
| Runs | 21.6, 21.3 | 6.5 → 9.5, 7.6 → 7.6 | 8.3, 8.6 | 1.75, 1.86 |
| Pebble (*unchecked*) | 36.0, 39.0 | 22.3 → 47.6, 19.8 → 29.4 | 14.2, 14.4 | 1.93, 1.94 |

Pebble's first run there had a change of view. Two earlier runs of it are left out of the table because they began
their load while it was still indexing the preload, and so took no writes for 22 s; they voted after 38.5 and 30.4 s.
Pebble can't say from memory which ids are worth a read, so it also ran without the screen for old retries.

**We keep the runs.** They cost a replica about 1.3 cores less, alone reach the peak rates, and run
in the simulator, which Pebble's goroutines and clocks would not.

## Fifteen billion ids

Projected, not run: `BenchmarkScaleModel` divides history, segments and memory by the same number
and counts over one turnover of the history. Half the ids are random; figures are for each operation,
and leave out retries.

| Ids | Memory | Runs asked | Disk reads | Reads/s at 120,000/s | Written, bytes | Disk, mean / peak |
|---|---|---|---|---|---|---|
| 220 million | 1.5 GiB | 4.3 | 0.0002 | 30 | 58 | 3.5 / 4.1 GB |
| 1 billion | 1.5 GiB | 5.6 | 0.02 | 2,500 | 71 | 15 / 19 GB |
| 2 billion | 1.5 GiB | 6.3 | 0.19 | 22,000 | 74 | 28 / 38 GB |
| 4 billion | 1.5 GiB | 6.9 | 0.78 | 94,000 | 82 | 53 / 67 GB |
| 15 billion | 1.5 GiB | 9.0 | 2.3 | 277,000 | 96 | 192 / 241 GB |
| 15 billion | 16 GiB | 9.7 | 0.15 | 18,000 | 99 | 228 / 277 GB |
| 15 billion | 32 GiB | 9.7 | 0.005 | 660 | 99 | 234 / 286 GB |

Asking a run costs about 25 ns. A read costs 20 to 30 µs of CPU, and the test disk gave 60,000 to
80,000 a second. So **15 billion mixed ids work in the default memory, but at about 30,000 operations a
second on that disk; 120,000 needs 16 GiB**. Allow 2 bytes for each retained random id, or 4 to make
reads rare. Time-ordered ids from sound clocks need no filters for old runs. The index is about a
quarter of the size of the segments, which keep only 58 bytes an operation: more than we had hoped.

Merges have since become lazier, which changes these figures a little: see [fewer bytes](less-write-amplification.md).
Where memory is plentiful, [gates](shared-bloom-filters.md) have since replaced most of them.

## What we got wrong

- **One Bloom filter a run.** It had to stay in memory whole or go. With 25 and 13 bits of memory an
  id it cost 0.066 and 0.23 reads; sized by the Monkey rule, 0.019 and 0.30. Five small independent
  filters, evicted one by one, cost 0.006 and 0.10 (02e2694). At 6 bits they were worse, 1.5 against
  0.74, with a cap on a new run's filters that we have since raised.
- **Prefetch instructions** gained under 2 ns a probe over plain loads that overlap. No assembly.
- **Credit for merges** first built up while there was nothing to merge, so each began with a burst.
- **Replay after a restart** crawled at 50,000 operations a second on separate machines: the index
  was ahead, so every replayed id passed a filter and cost a read. Fixed in bfe7a53.
- **Clearing a table in one go.** The first touch of memory took up to 14 ms a MiB in this virtual
  machine, and Go cannot interrupt a `clear`, so a garbage collection stopped the whole process until
  it ended. In a small test an unrelated goroutine stalled for 520 ms, and for 35 ms once the clearing went in
  pieces (a31a742). The view change above came just as the tables reached full size, so this is its
  likely cause; we did not repeat that run. The 35 ms, about one huge page's fault, remains.
