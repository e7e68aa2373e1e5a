# Version 7 carries 1.9 times as much as 862f73da, and misses its targets for latency

**Status: partly superseded.** [A later entry](figures-at-full-size.md) has `floor`, `day`, `capacity` and `sale`.

These runs measure the release, ccb4d973, against 862f73da.

## Method

They ran on a quiet machine of 32 cores: virtual, with AMD EPYC processors, 128 GiB of memory and one disk of 79 GB. Its host had other tenants.
Both servers ran under the release's lab and Go client. So 862f73da also gains from the client's changes, which include the last work on `day`. The servers alternated, the old one first.

```sh
go run ./cmd/ledgerlab compare SOURCE-DIRECTORY --runs 1 --scenario scenarios/targets/floor.toml
```

No run was left out or repeated. Each cell has its runs in order, and a ratio is that of the medians. A star marks a phase in which the host took over 2% of the cores.
Times are in milliseconds and for the primary's site, unless a row says otherwise. "Needed" is the least that this work set out to reach.
A failed call is a refusal, a failed read or an unknown outcome. As in the scenarios' own targets, a deliberate retry of an id that has expired does not count.

## `floor` and `day`, on the disk

Each turn ran both files unchanged, after the preloads were made. The primary began in the east every time. The idle disk synced in 0.10 to 0.19 ms.
**The release's runs were checked against the promises, and those of 862f73da were not.** Five passed. A time limit on the whole run stopped the checker of the third `day`, which therefore has no verdict.

| `floor` | 862f73da | ccb4d973 | Ratio | Needed |
|---|---|---|---|---|
| Steady p50 | 6.88\*, 6.50, 6.62\* | 5.60, 5.41, 5.34 | 0.82 | 4.1: **missed** |
| Steady p99 | 11.5\*, 10.4, 11.3\* | 10.1, 9.22, 8.83 | 0.82 | 7: **missed** |
| p99 during the rebuild | 15.5\*, 30.7, 125 | 10.4, 9.86, 9.73 | 0.32 | 9: **missed** |
| The same in the far site | 27.4\*, 40.7, 131 | 22.1, 22.0, 21.8 | 0.54 | |
| Seconds to vote; the link allows 20.5 | 22.1\*, 30.9, 31.7 | 22.0, 22.6, 22.2 | 0.72 | within 10%: met by the median; run 2 is at the limit |
| Cores of the busiest replica, steady | 3.05\*, 3.10, 3.06\* | 1.90, 1.87, 1.84 | 0.61 | 1.8: **missed** |
| The same during the rebuild | 3.52\*, 3.38, 3.23 | 2.17, 2.19, 2.15 | 0.64 | |
| The largest replica's memory, GB | 2.01, 2.01, 1.97 | 2.36, 2.36, 2.36 | 1.17 | |
| Failed calls | 0, 0, 0 | 0, 0, 0 | | 0: met |
| Generator's lateness at p99, steady | 1.25, 1.00, 1.22 | 1.03, 0.90, 0.96 | | |
| The same during the rebuild | 1.22, 1.07, 1.27 | 1.02, 0.97, 0.82 | | |
| Cores that the host took, steady, % | 3.4, 0.9, 2.5 | 0.1, 0, 0 | | |
| The same during the rebuild | 2.6, 0.5, 1.6 | 0.1, 0.1, 0 | | |

**The ratios during the rebuild flatter the release.** The host took more from the old server. Its second and third rebuilds also slowed after about 13 s, as they would if the disk had throttled, and the disk's rate was not recorded.
[On another machine](figures-after-the-second-speed-work.md), 862f73da had 12.5 to 21.0 ms and 22 s.

| `day` | 862f73da | ccb4d973 | Ratio | Needed |
|---|---|---|---|---|
| Steady p50 | 10.4\*, 9.92\*, 8.58 | 6.82, 6.56, 7.14 | 0.69 | |
| The same in the far site | 22.4\*, 22.1\*, 20.7 | 18.6, 18.3, 19.1 | 0.84 | 17: **missed** |
| Steady p99 | 33.5\*, 81.4\*, 21.1 | 13.3, 12.8, 14.5 | 0.40 | 10: **missed** |
| p99 during the rebuild | 63.7\*, 48.9, 23.3 | 13.8, 13.4, 38.9 | 0.28 | 13: **missed** |
| The worst second's p99 after the primary is killed, all sites | 338\*, 268, 268 | 113, 108, 253 | 0.42 | 200: met by the median, **missed by run 3** |
| The longest gap then | 201\*, 176, 180 | 71, 60, 176 | 0.39 | |
| Seconds to vote; the link allows 23.6 | 30.5\*, 28.3, 31.6 | 24.8, 25.7, 26.7 | 0.84 | within 10%: met by the median, **missed by run 3** |
| Cores of the busiest replica, steady | 3.34\*, 3.38\*, 3.42 | 2.32, 2.17, 2.38 | 0.69 | |
| The largest replica's memory, GB | 2.54, 2.56, 2.51 | 2.90, 2.82, 2.61 | 1.11 | |
| Failed calls | 0, 0, 0 | 0, 0, 0 | | 0: met |
| Generator's lateness at p99, steady | 3.42, 26.9, 2.01 | 1.51, 1.46, 1.48 | | |
| The same during the rebuild | 4.61, 2.85, 1.74 | 1.46, 1.50, 2.08 | | |
| Cores that the host took, steady, % | 3.6, 2.1, 0.4 | 0.2, 0.1, 0.9 | | |
| The same during the rebuild | 2.4, 1.5, 0.6 | 0.1, 0.1, 0.8 | | |
| The same after the kill | 2.7, 0.2, 0.2 | 0.1, 0, 0.2 | | |

In the third pair, the release's rebuild was the slower one for clients: 38.9 ms against 23.3. The cause was not traced. The generator was over 1 ms late in every run, and latency includes that lateness.

## Capacity, in memory

This section and the next two ran on a second machine of the same kind, **unchecked**. The searches were shortened.
`capacity` and `capacity-random` began at a million a second and approached for 18 s. Their peaks took 30 and 15 s. `capacity-payments` began at 300,000, approached for 50 s and peaked for 15. It had time for only two pairs.

```sh
--set load.rate=1000000 --set 'step=[{after="2s",phase="approach",do="seek-peak",for="18s"},{phase="peak",do="seek-peak",for="30s"}]'
```

| | 862f73da | ccb4d973 | Ratio | Needed |
|---|---|---|---|---|
| **`capacity`,** thousand receipts a second | 1,030\*, 1,353, 1,350 | 2,499, 2,561, 2,799 | 1.90 | 1.8: met |
| The primary's µs an operation | 3.68\*, 3.89, 3.28 | 1.78, 1.73, 1.66 | 0.47 | |
| p99 at the peak, all sites | 492\*, 230, 375 | 218, 254, 410 | | |
| Refused writes in the approach, thousands | 0\*, 33, 678 | 121, 813, 7 | | |
| The same at the peak | 0\*, 0, 0 | 0, 0, 0 | | |
| Failed reads in both, thousands | 0\*, 98, 169 | 129, 178, 100 | | |
| Seconds by which the lists trailed | 18.0\*, 15.7, 15.6 | 11.8, 12.3, 11.7 | 0.75 | 3: **missed** |
| The largest replica's memory, GB | 2.59, 2.68, 2.65 | 2.84, 2.75, 2.82 | 1.06 | |
| The machine was busy at the peak, % | 59\*, 72, 76 | 77, 80, 81 | | |
| Generator's lateness at p99 then | 8.3, 4.8, 4.9 | 6.9, 5.2, 5.4 | | |
| Cores that the host took then, % | 16.2, 1.0, 0.2 | 0.6, 0.1, 0 | | |
| **`capacity-random`,** thousand receipts a second | 1,253, 1,281, 1,266 | 2,284, 2,287, 2,389 | 1.81 | 1.6: met |
| p99 at the peak, all sites | 498, 463, 201 | 228, 1,655, 1,606 | | |
| Refused writes in the approach, thousands | 0, 0, 45 | 1,401, 1,659, 1,430 | | |
| The same at the peak | 0, 0, 0 | 0, 518, 895 | | |
| Failed reads in both, thousands | 0, 32, 40 | 195, 344, 344 | | |
| The largest replica's memory, GB | 2.74, 2.64, 2.75 | 3.10, 3.14, 3.27 | 1.15 | |
| Generator's lateness at p99, at the peak | 5.2, 5.2, 5.2 | 6.1, 10.0, 9.2 | | |
| Cores that the host took then, % | 0.4, 0.1, 0.1 | 0.1, 0.1, 0 | | |
| **`capacity-payments`,** thousand receipts a second | 290, 365 | 900, 855 | 3.1, 2.3 | 2: met in both pairs |
| p99 at the peak, all sites | 68, 358 | 233, 354 | | |
| Refused writes in the approach, thousands | 229, 220 | 0, 0 | | |
| Failed reads then, thousands | 24, 27 | 0, 0 | | |
| Unknown outcomes at the peak | 0, 0 | **113,090,** 0 | | |
| The largest replica's memory, GB | 3.04, 3.08 | 4.01, 3.95 | 1.30 | |
| Generator's lateness at p99, at the peak | 4.1, 4.7 | 56, 79 | | |
| Cores that the host took then, % | 0.3, 0 | 0.1, 0 | | |

A search overshoots on purpose, so it causes refusals. With random ids the release's searches caused far more of them, and its second and third figures come from peaks that refused writes.
In the release's first `capacity-payments`, the lab reported that the search had missed the peak. **The unknown outcomes of that run were not traced.** The generator was very late in both runs.

## Single runs of the release

The files were unchanged. The host took at most 0.3% of the cores.

| | Figure | ccb4d973 | Needed |
|---|---|---|---|
| `overload`, in memory | Commits a second, of a capacity of 1.24 million | 1.17 million, or 94% | 85%: met |
| | p99 of a refusal | 291 | 100: **missed** |
| | The largest replica's memory, GiB | 2.9 | 4: met |
| | Refused writes, and unknown outcomes | 63.5 million, and 70,059 | under 5% unknown: met |
| | Seconds until p99 is normal | 1.2 | 2: met |
| | Generator's lateness at p99 | 6.4 | |
| `sale`, on the disk | Refused writes, and unknown outcomes | 0, and 0 | 0: met |
| | Failed reads, all during the rebuild | 866,510 | 0: **missed** |
| | p99 of all sites, steady and in the rebuild | 43, and 139 | 30: **missed** |
| | Read p99 in the rebuild | 1,851 | |
| | The copy, MB/s | 146, for 34 s | 400: **missed** |
| | The failover's gap | 57 | 200: met |
| | Generator's lateness at p99, steady and in the rebuild | 8.5, and 7.4 | |
| `fire`, on the disk | Failed calls | 0 | 0: met |
| | The worst second's p99, all sites | 118 | 100: **missed** |
| | p99 in the new primary's site, before and in the rebuilds | 24.6, and 45.6 | 22: **missed** |
| | Seconds to vote; the link allows 24.3 | 24.2 and 17.6 | within 10%: met |
| | The gap | 59 | |
| | Generator's lateness at p99, in the rebuilds | 2.2 | |

`overload` finds its own capacity, with its own load. That figure is half of what `capacity` finds, so 94% does not mean 94% of 2.56 million.
During `sale` the cores were 80% busy, and the one disk moved 700 to 1,150 MB/s. [In memory, an earlier commit failed no call](figures-after-the-second-speed-work.md#single-runs-in-memory). So the disk is the likely cause, but that is unproven.

## The peers, in one disturbed run

`bin/peers/compare -systems ledgerlog,dragonboat-packed -steady 8s` ran once. **The cores waited 231 s for the host, while they worked for 478 s.** The wait may have fallen on either system, so the run does not rank their peaks. The disk stored 1,803 MB/s.

| | ccb4d973 | `dragonboat-packed` | Needed |
|---|---|---|---|
| Peak, thousands a second | 1,115 | 1,117 | twice the peer: **missed** |
| The best rate with p99 under 50 ms | 967 | 779 | |
| Bytes written and nanoseconds for a transfer | 124, 1,468 | 228, 1,204 | |
| p50, p99 and p99.9 at 120,000 a second | 2.0, 4.0, 5.6 | 9.5, 22.1, 26.4 | |
| Gaps when two leaders are killed | 33, 20 | 1,329, 1,341 | |

## cf594d3, in one disturbed run

On a fourth machine, cf594d3's own lab ran its `rebuild.toml` with 2 GB of history, unchecked. That is `floor` without TLS for clients.
Its steady p50 was 12.9 ms, and its p99 was 35.3 before the wipe and 60.4 during the rebuild. It voted after 21.7 s, where the link allowed 19.9. The busiest replica took 1.7 cores, and one outcome was unknown.
**The cores waited 619 s for the host, while they worked for 973 s,** and the generator was 5 to 7 ms late. These figures would flatter the release, so the manual's table leaves them out.

## Not measured at the release

- `long` and `rebuild-20g` were stopped by time limits of 240 and 600 s, and left no report. They used about two cores and wrote about 50 MB/s, so they seem to have spent that time making their preloads. `long` had just begun to write faster.
- A third machine did not finish its builds in time. So these were not run: `rebuild-2tb` at any scale, every target of `fronts`, and `failover`.
- Nor were `wide`, `crowd`, `capacity` on a disk or checked, an idle replica's cores, memory for an account or a hold, etcd and NATS.

[Earlier measurements](earlier-measurements.md) have etcd and NATS beside older commits.

## The data of the plot

`scripts/plot-wipe` draws [the plot](wipe-at-version-7.svg) from each second's p99 in the primary's site, in the six runs of `floor`. It ends 25 s after the wipe, and so omits the worst seconds of 862f73da.

```text
ccb4d973, wiped at 33.05 s, voting 22.0 s later: 14.1 11.3 10.8 12.5 11.6 9.2 15.3 10.4 12.5 10.6 9.0 10.3 9.1 9.8 8.6 9.1 8.8 10.7 9.2 8.9 9.0 9.9 9.4 9.9 11.1 12.5 9.5 8.6 8.6 8.8 8.6 8.4 8.7 12.3 11.6 9.7 10.6 9.7 9.9 10.6 9.1 9.3 8.7 9.0 9.7 9.2 8.8 8.8 9.0 9.1 10.4 11.5 10.2 10.9 12.7 10.5 9.2 9.0
ccb4d973, wiped at 33.06 s, voting 22.6 s later: 13.2 10.8 10.9 10.6 10.2 8.6 8.9 10.0 10.5 9.0 8.8 8.7 8.4 8.4 9.2 10.0 8.3 10.6 8.4 9.5 9.5 8.3 9.0 8.8 7.9 9.2 8.8 9.4 8.6 8.7 8.9 8.3 10.0 9.9 11.5 9.7 10.2 9.8 9.7 8.6 8.7 8.9 9.5 8.6 9.3 8.4 8.5 8.7 8.6 9.1 10.6 10.2 9.0 9.2 12.0 11.3 8.3 8.9
ccb4d973, wiped at 33.06 s, voting 22.2 s later: 17.5 11.3 8.8 9.3 8.7 10.4 8.9 8.7 9.9 9.0 8.3 9.4 10.5 8.8 8.6 8.3 7.7 9.5 8.2 8.6 9.1 8.0 8.8 7.9 8.0 9.7 9.7 7.9 9.8 8.2 8.6 8.2 7.6 9.0 9.9 9.6 9.3 10.8 9.1 9.4 9.5 8.4 8.6 9.2 8.7 8.3 9.2 8.5 9.3 9.2 9.8 9.9 9.4 10.0 12.8 9.9 8.8 8.8
862f73da, wiped at 33.12 s, voting 22.1 s later: 20.7 12.5 11.3 10.6 10.9 11.5 10.9 10.3 10.9 10.6 10.4 10.7 10.3 10.4 11.8 9.8 10.8 10.6 12.0 12.2 10.2 10.9 9.9 10.4 10.0 15.4 13.0 12.7 12.0 11.5 10.1 10.9 11.1 13.1 14.0 13.1 11.8 10.9 10.8 10.9 11.2 11.0 10.8 11.3 14.3 13.3 11.6 11.3 12.5 11.3 13.1 16.1 15.4 23.2 34.3 19.5 14.2 10.9
862f73da, wiped at 33.12 s, voting 30.9 s later: 24.4 14.6 9.7 10.0 10.0 9.3 9.0 10.4 10.7 9.9 9.8 10.9 10.2 12.0 10.6 10.2 10.5 10.9 10.4 11.3 9.6 9.4 9.9 9.8 8.7 13.7 10.4 9.5 9.5 8.9 9.4 10.2 8.8 11.3 11.7 12.2 10.4 10.3 9.9 10.6 10.6 11.1 10.7 10.6 10.6 10.4 18.2 18.2 14.0 13.4 18.0 26.6 15.1 17.0 33.3 45.3 33.5 32.6 27.3 32.3 19.1 16.0 11.6 14.1 9.8 9.3 9.7
862f73da, wiped at 33.13 s, voting 31.7 s later: 44.0 17.4 11.6 12.9 12.5 14.1 13.6 10.1 9.9 10.2 12.0 10.8 11.0 10.4 10.7 10.4 10.7 9.9 9.8 10.2 9.5 9.0 9.2 9.6 9.5 12.1 10.7 10.2 9.0 9.3 11.5 9.3 11.2 12.8 13.5 14.3 10.4 10.8 11.5 12.1 10.0 10.0 10.1 12.2 10.9 21.1 18.3 18.2 15.3 16.8 21.6 35.6 17.9 18.2 40.4 30.3 30.6 34.8 16.6 272.4 105.5 23.7 22.4 20.7 176.1 13.3 10.0
```
