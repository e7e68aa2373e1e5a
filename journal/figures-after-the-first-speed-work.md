# After the first speed work, capacity is 1.75 times as high, and `floor` still misses its aims

**Status: superseded.** See [the figures after the second speed work](figures-after-the-second-speed-work.md).

These runs compare 862f73da with the product of dca0f4c3. Some name a later commit, which has the same product.

## Method

The machine was virtual and otherwise idle, with 32 AMD EPYC cores, 128 GiB of memory and one disk. Its host had other tenants. Each scenario had a fresh machine.
Both servers ran under the newer commit's lab, so a change to the Go client does not show. They alternated three times, the old server first, and the scenario files were unchanged.

```sh
go run ./cmd/ledgerlab compare SOURCE-DIRECTORY --runs 1 --scenario scenarios/targets/floor.toml --unchecked
```

**No run was checked against the promises.** No run was left out or repeated. Each cell has its three runs in order, and a ratio is that of the medians.
Times are in milliseconds and for the primary's site, unless a row says otherwise. "Needed" is the least that this work set out to reach.

## `floor`, on the disk

| | 862f73da | dca0f4c3 | Ratio | Needed |
|---|---|---|---|---|
| Steady p50 | 7.58, 6.62, 6.37 | 6.14, 5.63, 5.57 | 0.85 | 4.1: **missed** |
| Steady p99 | 13.2, 10.7, 10.1 | 14.6, 9.79, 9.60 | 0.92 | 7: **missed** |
| p99 during the rebuild | 15.6, 12.9, 11.5 | 11.7, 10.5, 10.9 | 0.85 | 9: **missed** |
| The same in the far site | 27.8, 25.1, 23.6 | 23.8, 22.3, 23.0 | 0.92 | |
| Cores of the busiest replica, steady | 2.87, 2.97, 2.96 | 2.01, 1.96, 1.97 | 0.67 | 1.8: **missed** |
| The same during the rebuild | 3.39, 3.47, 3.44 | 2.38, 2.33, 2.29 | 0.68 | |
| The primary's µs an operation, steady | 23.9, 24.8, 24.7 | 16.8, 16.3, 16.4 | 0.66 | |
| The primary's run-queue wait, steady, s/s | 1.33, 1.30, 1.28 | 0.57, 0.57, 0.55 | 0.44 | |
| Seconds to vote; the link allows 20.5 | 22.8, 22.1, 21.9 | 22.5, 22.1, 22.1 | 1.00 | within 10%: met |
| Failed calls | 0, 0, 0 | 0, 0, 0 | | 0: met |
| Generator's lateness at p99, steady | 1.44, 1.07, 0.96 | 1.36, 1.03, 0.98 | | |
| The same during the rebuild | 1.33, 1.05, 0.93 | 1.14, 1.07, 1.05 | | |
| Generator's cores, steady | 3.02, 3.16, 3.18 | 3.52, 3.52, 3.51 | 1.11 | |
| Cores that the host took, steady, % | 4.4, 0.2, 0.1 | 1.6, 0.1, 0 | | |

The host disturbed the first pair. The ranges of steady p99 overlap, and so do those of p99 during the rebuild. In the two quiet pairs, steady p99 fell by 8% and 4%, and the rebuild's by 19% and 5%.
So a third less processor time bought about 1 ms. The new server's second run had its primary in the west, and all others in the east.

Latency is meant to be judged by runs whose generator was under 1 ms late. Only the third pair's steady phases and the last old rebuild were, and barely.
The scenario's own bound on the time to vote is 5%, which both servers miss.

## `capacity`, in memory

| | 862f73da | ad02dd1f | Ratio | Needed |
|---|---|---|---|---|
| Thousand receipts a second | 1,311, 1,330, 1,381 | 2,329, 2,300, 2,388 | 1.75 | 1.8: **missed** |
| The primary's µs an operation | 3.23, 3.12, 3.07 | 2.00, 2.01, 1.95 | 0.64 | |
| Cores of the busiest replica | 4.30, 4.45, 4.50 | 4.64, 4.58, 4.61 | 1.04 | |
| Generator's cores | 3.37, 3.24, 3.18 | 3.97, 4.03, 4.08 | 1.24 | |
| The machine was busy, % | 74, 74, 74 | 80, 80, 80 | | |
| p50 at the peak | 101, 111, 166 | 82.9, 108, 84.5 | 0.76 | |
| p99 at the peak | 893, 408, 569 | 307, 344, 268 | 0.54 | |
| Failed reads at the peak | 50,068, 0, 15,779 | 0, 0, 0 | | |
| Refused writes in the approach, thousands | 0, 0, 883 | 81, 680, 238 | | |
| Failed reads in the approach, thousands | 2, 22, 119 | 61, 152, 167 | | |
| Seconds by which the lists trailed | 12.2, 16.1, 15.3 | 11.7, 11.6, 11.7 | 0.76 | 3: **missed** |
| The largest replica's memory, GB | 2.64, 2.62, 2.65 | 2.55, 2.53, 2.52 | 0.96 | |

The pairs' ratios are 1.78, 1.73 and 1.73. The host took at most 0.3% of the cores during a peak. The approach overshoots the limit on purpose.
No write was refused during a peak, and none had an unknown outcome. Both servers put off their posting lists at the peak, so neither figure includes the whole cost of the lists.

## Not in this comparison

`day`, `long`, `fire`, `sale`, `wide`, `crowd`, `fronts`, `overload`, `capacity-random`, `capacity-payments`, `capacity` on a disk, and `bench/peers`.
