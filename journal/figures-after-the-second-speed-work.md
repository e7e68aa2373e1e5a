# After the second speed work, `day` has half the p99 of 862f73da, and `floor` and `capacity` have not moved

**Status: superseded.** See [the figures of version 7](figures-of-version-7.md).

These runs compare 862f73da with 464e5bc7. [The earlier comparison](figures-after-the-first-speed-work.md) was with dca0f4c3, on another machine of the same kind.

## Method

The machine was virtual and otherwise idle, with 32 AMD EPYC cores, 128 GiB of memory and one disk. Its host had other tenants.
Both servers ran under the newer commit's lab, so a change to the Go client does not show. The newer server was built with its `default.pgo`, as any plain build is. They alternated three times, the old server first.

```sh
go run ./cmd/ledgerlab compare SOURCE-DIRECTORY --runs 1 --scenario scenarios/targets/floor.toml --unchecked
```

**No run was checked against the promises.** No run was left out or repeated. Each cell has its three runs in order, and a ratio is that of the medians.
A star marks a disturbed phase, in which the host took over 2% of the cores. Times are in milliseconds and for the primary's site, unless a row says otherwise. "Needed" is the least that this work set out to reach.

Each turn ran `floor` and then `day`, from unchanged files, on one machine. The preloads were made beforehand, and a pause of 15 s followed. The idle disk synced in 0.10 to 0.14 ms before each run.

## `floor`, on the disk

| | 862f73da | 464e5bc7 | Ratio | Needed |
|---|---|---|---|---|
| Steady p50 | 7.23, 12.9\*, 6.53 | 5.76, 5.44, 5.57 | 0.77 | 4.1: **missed** |
| Steady p99 | 12.0, 25.5\*, 10.2 | 10.4, 9.28, 9.92 | 0.83 | 7: **missed** |
| p99 during the rebuild | 13.9, 21.0\*, 12.5 | 10.8, 10.5, 10.8 | 0.77 | 9: **missed** |
| The same in the far site | 26.2, 33.3\*, 24.6 | 22.9, 22.1, 22.7 | 0.86 | |
| Seconds to vote; the link allows 20.5 | 22.1, 22.0\*, 22.0 | 21.8, 22.1, 22.9 | 1.00 | within 10%: met by the median, **missed by run 3** |
| Cores of the busiest replica, steady | 2.94, 2.48\*, 2.96 | 1.93, 1.88, 1.91 | 0.65 | 1.8: **missed** |
| The same during the rebuild | 3.47, 3.36\*, 3.48 | 2.18, 2.15, 2.17 | 0.63 | |
| The primary's run-queue wait, steady, s/s | 1.36, 1.58\*, 1.32 | 0.61, 0.60, 0.61 | 0.45 | |
| Failed calls | 0, 0, 0 | 0, 0, 0 | | 0: met |
| The primary's site | east, east, west | west, west, east | | |
| Generator's lateness at p99, steady | 1.33, 3.14, 0.97 | 1.20, 0.92, 0.94 | | |
| The same during the rebuild | 1.33, 2.22, 0.94 | 1.06, 1.04, 0.99 | | |
| Cores that the host took, steady, % | 1.9, 22.0, 0.1 | 0.4, 0, 0.1 | | |
| The same during the rebuild | 0.9, 5.4, 0.1 | 0.3, 0.1, 0.1 | | |

**The ratios flatter the new server,** because the host took more from the old one. Only the third pair was quiet on both sides, with a generator under 1 ms late. Its ratios are 0.85 for p50, 0.97 for steady p99, and 0.86 during the rebuild.
dca0f4c3 had medians of 5.63, 9.79 and 10.9 ms, and 1.97 cores. So the work since then has not changed this scenario's latency.

## `day`, on the disk

| | 862f73da | 464e5bc7 | Ratio | Needed |
|---|---|---|---|---|
| Steady p50 | 16.3\*, 13.9, 11.8 | 8.77, 8.38, 8.32 | 0.60 | |
| The same in the far site | 37.9\*, 35.3, 33.3 | 18.6, 18.2, 18.2 | 0.51 | 17: **missed** |
| Steady p99 | 35.8\*, 40.5, 27.1 | 15.0, 14.6, 14.1 | 0.41 | 10: **missed** |
| p99 during the rebuild | 48.9\*, 33.8, 29.6 | 35.8\*, 15.7, 15.6 | 0.46 | 13: **missed** |
| The worst second's p99 after the primary is killed, all sites | 297\*, 252, 205 | 117\*, 110, 113 | 0.45 | 200: met |
| Seconds to vote; the link allows 23.5 to 23.6 | 36.1\*, 32.1, 32.6 | 25.7\*, 24.9, 25.6 | 0.78 | within 10%: met |
| Cores of the busiest replica, steady | 3.21\*, 3.25, 3.27 | 2.35, 2.24, 2.25 | 0.69 | |
| Failed calls | 0, 0, 0 | 0, 0, 0 | | 0: met |
| The primary's site | west, east, east | east, east, east | | |
| Generator's lateness at p99, steady | 3.23, 3.18, 1.86 | 1.65, 1.50, 1.35 | | |
| The same during the rebuild | 3.30, 2.40, 1.61 | 1.77, 1.36, 1.39 | | |
| Cores that the host took, steady, % | 5.5, 0.3, 0 | 0.5, 0.1, 0.1 | | |
| The same during the rebuild | 11.3, 0.2, 0 | 3.8, 0, 0.1 | | |
| The same after the kill | 10.6, 0.1, 0 | 2.2, 0, 0 | | |

The generator was over 1 ms late in every run of `day`, also on a quiet host. Latency counts from the time at which a call was due, so it includes that lateness.

## `capacity`, in memory

This ran on a fresh machine. The approach began at a million a second and took 18 s, where the file has 500,000 and 28 s. The peak kept its 30 s. Every run met its limit during the approach.

```sh
--set load.rate=1000000 --set 'step=[{after="2s",phase="approach",do="seek-peak",for="18s"},{phase="peak",do="seek-peak",for="30s"}]'
```

| | 862f73da | 464e5bc7 | Ratio | Needed |
|---|---|---|---|---|
| Thousand receipts a second | 1,160, 1,344, 1,305 | 2,164, 2,411, 2,340 | 1.79 | 1.8: **missed** |
| The primary's µs an operation | 3.87, 3.31, 3.17 | 2.03, 1.88, 1.91 | 0.58 | |
| Cores of the busiest replica | 4.44, 4.54, 4.43 | 4.34, 4.49, 4.42 | 1.00 | |
| Generator's cores | 3.52, 3.29, 3.36 | 4.69, 4.56, 4.76 | 1.40 | |
| The machine was busy, % | 74, 76, 74 | 79, 80, 79 | | |
| p50 at the peak | 47.1, 59.4, 144 | 46.9, 58.1, 60.9 | 0.98 | |
| p99 at the peak | 561, 344, 1,614 | 1,769, 244, 881 | 1.57 | |
| Refused writes at the peak, thousands | 0, 0, 299 | 1,096, 0, 44 | | |
| Failed reads at the peak, thousands | 42, 0, 54 | 177, 1, 132 | | |
| Refused writes in the approach, thousands | 0, 553, 0 | 0, 2,674, 1,513 | | |
| Failed reads in the approach, thousands | 12, 79, 0 | 0, 201, 180 | | |
| Seconds by which the lists trailed | 16.5, 14.7, 16.0 | 12.3, 11.6, 12.3 | 0.77 | 3: **missed** |
| The largest replica's memory, GB | 2.58, 2.67, 2.65 | 2.79, 2.66, 2.62 | 1.00 | |
| Generator's lateness at p99, at the peak | 5.2, 4.6, 4.8 | 54.8, 4.9, 39.2 | | |
| Cores that the host took at the peak, % | 1.1, 0.1, 0 | 0.1, 0, 0 | | |

The pairs' ratios are 1.86, 1.79 and 1.79. dca0f4c3 carried 2.33 million, so capacity has not changed since then. No write had an unknown outcome.
**Two of the new server's peaks refused writes, where none of dca0f4c3's did,** and more reads failed. The search overshoots on purpose, and the shorter approach may have moved its overshoot into the peak. That was not traced.

## Not in this comparison

`long`, `fire`, `sale`, `wide`, `crowd`, `fronts`, `overload`, `capacity-random`, `capacity-payments`, `capacity` on a disk, and `bench/peers`.

## Single runs in memory

These ran once each at 84d0bbd7, unchecked, with 2 GB of history, on 32 Intel cores whose host stole nothing.

| | Figures |
|---|---|
| `sale` | No call failed. p99 in the rebuild was 38 ms, against 35 before it, and the copy made 629 MB/s. The cores were 86% busy, and the generator 5 ms late. |
| `fire` | No call failed. The worst second had a p99 of 95 ms. In the rebuilds, p99 was 20 ms in the new primary's site, and 44 in the burnt site. The primary began in the west, so the file's target, which names the west, read the burnt site. |
| A statement of two million lines, by the command | 3.2 s as text, 3.2 as JSON and 3.3 as CSV |
