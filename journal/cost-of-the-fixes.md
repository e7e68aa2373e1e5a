# The correctness fixes cost about 0.7 ms and 9% more processor time, and more while the primary's neighbour is rebuilt

**Status: superseded.** [The page on performance](../docs/performance.md) has later figures.

We keep a fix even if it costs speed. This page records what [the fixes](bugs/README.md) between bb8dd17 ("old") and 7e0537f ("new") cost together.
[The fixes up to 465236d](#the-last-fixes) were measured separately. Few costs were traced to a single fix.

**The figures for a cluster, and the title's, predate [the fixes since a03a63f2](#fixes-that-came-after-these-figures), some of which cost time on the common path.**

- At the reference load, p50 rose from 4.7 to 5.4 ms, and the busiest replica's cores from 2.45 to 2.67.
- A rebuild takes about as long as it did.
- [A restart](#restarts) with ten million accounts takes 3.6 s instead of 3.1.
- **While the primary's neighbour is rebuilt, latency in the primary's site is nearly twice what it was with the old code:** p50 rose from 4.8 to 9.3 ms, and p99 from 9.0 to 16.8 ms.
- No rebuild doubled the p99 of its own run. The largest rise was 1.74 times. But the p99 before the wipe was often high, which makes that test easier.

## How it was measured

The two commits ran alternately, three times each, on an otherwise idle machine: a virtual one, with 32 AMD EPYC cores and one disk. Each commit used its own lab and client.
There was no warm-up, so each commit's first run also made its preload. The runs were *unchecked*. To save time, `steady` ran for 30 s instead of 60, and `rebuild` had 2 GB
instead of 4, with 20 s before the wipe instead of 30. `rebuild-primary-site` ran at full size.

**The tails are noisy.** The machine's host had other tenants. In `steady` and `rebuild`, the old commit waited about 2.4 times as long for the host's processors (medians).
So the lower p99 of the new commit in `steady` is not evidence of a gain.

```sh
go build -buildvcs=false -o bin/ ./cmd/ledgerlog ./cmd/ledgerlab   # in a checkout of each commit
run() { bin/ledgerlab run "$@" --binary bin/ledgerlog --work-dir "$PWD/work" --unchecked --json; }
run scenarios/steady.toml --set step.2.after=30s
run scenarios/rebuild.toml --set preload.size=2GB --set replica.log.retain_size=2GB --set step.3.after=20s
run scenarios/rebuild-primary-site.toml
```

Each cell is the median of three runs, with their range. Latency is in milliseconds, for the clients of the primary's site. Every run carried 120,000 transfers
a second, with no refusal and no view change. In one old run of `rebuild`, one call's outcome was unknown.

## `steady`

| | Old | New |
|---|---|---|
| p50 | 4.70 (4.64 to 5.60) | 5.41 (5.38 to 5.50) |
| p99 | 22.8 (11.7 to 46.3) | 8.26 (7.90 to 8.64) |
| p99.9 of all clients | 51.2 (27.3 to 123) | 22.3 (21.6 to 22.7) |
| Cores on the busiest replica | 2.45 (2.24 to 2.46) | 2.67 (2.62 to 2.69) |

The ranges of p50 overlap, because of the old commit's first run, which the host disturbed most. Both commits miss the targets for p50 (3.6), p99 (7.1) and cores (2).

## Rebuilds

`rebuild` wipes a follower in the near site, and its ideal time is 19 s. `rebuild-primary-site` wipes the primary's neighbour, and its ideal time is 36.9 s. No run copied from the primary.

| | `rebuild`, old | `rebuild`, new | Neighbour, old | Neighbour, new |
|---|---|---|---|---|
| Votes after, s | 20.2 (20.1 to 25.4) | 20.4 (20.4 to 21.6) | 40.5 (40.0 to 41.8) | 42.3 (41.0 to 42.8) |
| p50 before | 5.44 (4.86 to 7.20) | 5.98 (5.76 to 6.08) | 5.50 (4.86 to 6.08) | 7.23 (6.43 to 8.26) |
| p50 during | 5.34 (5.15 to 5.57) | 6.50 (5.98 to 6.98) | 4.83 (4.74 to 5.70) | 9.28 (9.15 to 9.92) |
| p99 before | 62.2 (7.49 to 66.6) | 10.3 (9.47 to 25.0) | 14.5 (9.92 to 51.5) | 23.3 (13.1 to 24.2) |
| p99 during | 9.22 (9.09 to 47.6) | 10.9 (10.8 to 35.8) | 8.96 (8.26 to 10.2) | 16.8 (15.2 to 22.8) |
| Worst second during | 11.6 (10.4 to 96.3) | 40.2 (12.2 to 61.7) | 13.0 (9.92 to 29.2) | 23.3 (21.4 to 52.7) |

The targets compare a rebuild with its own run, so here is each run's p99, before → during. A bold figure missed the target of 1.1 times the p99 before, plus 1 ms.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `rebuild`, old | 66.6 → 47.6 | 62.2 → 9.22 | 7.49 → 9.09 |
| `rebuild`, new | 25.0 → **35.8** | 9.47 → 10.8 | 10.3 → 10.9 |
| Neighbour, old | 51.5 → 8.96 | 14.5 → 10.2 | 9.92 → 8.26 |
| Neighbour, new | 24.2 → 16.8 | 23.3 → 15.2 | 13.1 → **22.8** |

The worst second exceeded twice the p99 before in three new runs (1 and 3 of `rebuild`, and 3 of the neighbour), and in no old run. One old run of `rebuild`, the first, missed the target for time.

## What remains

An independent check once saw the neighbour's rebuild take p99 from 73 to 159 ms at bb8dd17. That did not show again at either commit. But there is little margin, if any:
the new p99 during that rebuild, 16.8 ms, is twice the new p99 of `steady`. That comparison is across runs, and `steady` has less history and no cap on the neighbour's link.

During the neighbour's rebuild, p50 in the primary's site is about the same as in the near site (9.3 and 9.5 ms), where it used to be 3 ms lower (4.8 and 7.9 ms).
The cause is [the wait for a second replica's hash](bugs/promise-neighbours-rebuild-adds-a-round-trip.md), which costs a round trip to the near site while the neighbour is away.

## The last fixes

The same `steady` and `rebuild` ran at 5bd3f7e and at 465236d, alternately and three times each. Between those commits came the accounts' hash tree, the pull's new window and the log's growth in steps.
The host was busy, and every difference lies within the noise. So these runs exclude only a large cost.

| | 5bd3f7e | 465236d |
|---|---|---|
| `steady`, p50 | 7.55 (5.76 to 9.92) | 6.72 (6.66 to 10.9) |
| `steady`, p99 | 16.3 (9.02 to 19.7) | 12.6 (10.9 to 26.1) |
| `steady`, cores on the busiest replica | 2.45 (2.14 to 2.78) | 2.58 (2.15 to 2.69) |
| `rebuild`, votes after, s | 22.8 (21.2 to 25.5) | 20.8 (20.7 to 22.1) |
| `rebuild`, p99 during | 23.6 (16.5 to 38.1) | 14.8 (12.2 to 24.4) |

## Restarts

**The fixes made a restart 55% slower, and a later change brought that down to 18%.** `promises/long-darkness` ran with seven replicas and ten million accounts, on an idle machine that keeps its memory, alternately and three times at each commit of a pair. All twelve runs passed.
The table gives the slowest restart of a run, from the start of the process to its vote.

| | bb8dd17, s | With the fixes, s |
|---|---|---|
| At d5c8dbd7 | 2.91 (2.87 to 3.22) | 4.51 (4.37 to 4.60) |
| At 796e851e, with [the partial fix](bugs/promise-restart-outlasts-p5-on-slow-memory.md) | 3.07 (3.01 to 3.17) | 3.63 (3.62 to 3.64) |

To find the causes, the state machine alone opened a directory with ten million accounts, and redid 2.4 million transfers up to a bookmark. That leaves out the write-ahead log and the peers.
The machine was busy, so the table gives user time, as the median of at least four runs. The last column is after [a partial fix](bugs/promise-restart-outlasts-p5-on-slow-memory.md).

| | bb8dd17 | 3e324877 | With the partial fix |
|---|---|---|---|
| Loading the checkpoint, s | 1.05 | 1.79 | 1.39 |
| Redoing the transfers, s | 0.31 | 0.52 | 0.51 |
| Allocated on the heap, MiB | 705 | 758 | 748 |
| Peak resident memory, MiB | 803 | 886 | 875 |
| Page faults, of small and huge pages | 22,700 | 31,900 | 29,800 |

| Fix | What it cost a restart | What is left |
|---|---|---|
| [The question to the peers](bugs/operator-wrong-directory-is-changed.md) | After a power cut, a wait of up to 1 s between reading the log and opening the id index. This follows from the code, and was not timed apart. | The wait runs while the log is read. |
| [The accounts' check words, hash tree and second hash](bugs/protocol-flipped-bit-gives-wrong-receipt.md) | 0.7 s to load, about 0.1 s to redo, and 36 MiB | 0.3 s to load, the same to redo, and 26 MiB |
| [Indexing the ids after the checkpoint again](bugs/storage-install-keeps-wrong-index.md) | About 0.1 s and 47 MiB, for one sealed segment | All of it |

## Fixes that came after these figures

No run on this page includes the fixes since a03a63f2. Two of them add work for every operation, on every replica. [Their bug's page](bugs/protocol-flipped-bit-gives-wrong-receipt.md#a-wrong-place-in-the-index) has the details.
These are medians on a very busy machine, and the runs of most pairs overlap.

| Fix | Benchmark | Before, ns | After, ns |
|---|---|---|---|
| 693e421e encodes each record twice | `BenchmarkAppendRecord` | 105 | 166 |
| 34a89bd3 computes each id's place in the index twice | `BenchmarkFindAndAdd`, random and time-ordered ids | 412 and 279 | 440 and 343 |
| | `BenchmarkAddSegment` | 129 | 163 |
| Both | `BenchmarkApply` | 744 | 794 |

[The index of bugs](bugs/README.md) gives the costs of the others.
