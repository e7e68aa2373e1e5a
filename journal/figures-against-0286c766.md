# Against 0286c766, overload hurts less, but a rebuild's p99 is higher and most aims are still missed

**Status: superseded.** [The page on performance](../docs/performance.md) has later figures.

0286c766 ("old") and b4503218 ("new") ran alternately, old first, on a virtual machine of 32 cores and one disk that ran nothing else. Each used its own lab, client and generator. These runs were not checked.
There were two series of three pairs, A and B, each on a fresh machine and with no warm-up. Later commits changed how the primary treats a slow voter, and were not timed here.

The old lab dated its ids more than a year back, which was a fault of the lab. So that its repair does not count as a gain, the old tree was patched first:

```sh
sed -i 's/1_767_312_000_000/1_782_950_400_000/' internal/load/recording/script.go
sed -i 's/2026, time.June, 1/2026, time.December, 1/' internal/testing/lab/preload.go
```

Each run was `ledgerlab run SCENARIO --binary ./ledgerlog --unchecked`, with a `--set` for each of these settings.

| Scenario | Series | Settings | Ended after, s |
|---|---|---|---|
| `targets/floor` | A, B | `step.3.after=8s` | 65 in A; 47 to 70 in B |
| `capacity` | A | `load.rate=1100000` | 60 |
| `targets/sale` | A | `preload.size=1GB`, `replica.log.retain_size=1GB`, `step.1.after=1s`, `step.2.after=8s`, `step.3.timeout=25s`, `step.4.after=1s`, `step.5.after=2s` | 65 |
| `targets/crowd` | B | `step.2.after=5s`, `step.4.after=8s` | 75 |

**The host was busy during series A,** so `capacity` and `sale` compare the builds only roughly.

| Seconds that processors waited for the host (and the run's length) | A1 | A2 | A3 | B1 | B2 | B3 |
|---|---|---|---|---|---|---|
| Old | 638 (162) | 195 (87) | 106 (125) | 12 (98) | 7 (68) | 3 (67) |
| New | 288 (158) | 109 (95) | 177 (93) | 26 (99) | 5 (67) | 2 (67) |

## `floor`

**In A1 and B1, both builds reached the time limit and left no figures.** The other runs took about 39 s. So only two pairs are from a quiet host.
Each cell lists the primary's site, the other near site, and the far site. The primary was in the east, except in the old build's B3.

| | Steady p50, ms | Steady p99, ms | Steady p50 of reads, ms | Rebuild p50, ms | Rebuild p99, ms | Votes after, s | Busiest replica's cores: steady, rebuild | Longest gap, ms |
|---|---|---|---|---|---|---|---|---|
| Old, A2 | 17.2, 18.9, 30.5 | 37.1, 43.5, 53.3 | 13.3, 13.1, 23.7 | 9.79, 12.5, 22.0 | 47.6, 52.7, 62.5 | 21.6 | 2.39, 3.10 | 9 |
| New, A2 | 6.62, 7.42, 18.3 | 11.3, 13.6, 23.2 | 5.31, 5.28, 16.1 | 7.23, 9.98, 19.1 | 15.7, 20.5, 25.2 | 20.8 | 2.93, 3.33 | 36 |
| Old, A3 | 6.72, 7.52, 18.3 | 10.6, 12.2, 22.7 | 5.31, 5.31, 16.1 | 7.17, 9.66, 18.9 | 15.0, 17.3, 27.5 | 20.7 | 2.92, 3.40 | 32 |
| New, A3 | 9.92, 11.1, 21.6 | 19.1, 21.5, 28.4 | 7.49, 7.36, 18.2 | 10.2, 12.7, 21.5 | 30.3, 33.8, 39.2 | 21.2 | 2.61, 3.16 | 18 |
| Old, B2 | 6.88, 7.65, 18.6 | 10.9, 12.4, 23.7 | 5.50, 5.41, 16.2 | 7.20, 9.79, 18.9 | 12.0, 14.9, 23.9 | 20.6 | 2.96, 3.42 | 8 |
| New, B2 | 6.72, 7.42, 18.3 | 10.6, 12.2, 23.0 | 5.28, 5.22, 16.1 | 7.30, 9.98, 19.1 | 13.8, 19.5, 25.1 | 20.7 | 2.97, 3.46 | 20 |
| Old, B3 | 6.66, 7.36, 18.3 | 10.4, 11.3, 22.1 | 5.25, 5.15, 15.9 | 6.72, 9.28, 18.4 | 11.2, 14.1, 23.3 | 20.5 | 2.93, 3.41 | 6 |
| New, B3 | 6.56, 7.26, 18.2 | 10.4, 11.4, 22.5 | 5.22, 5.12, 15.9 | 6.82, 9.47, 18.6 | 13.0, 17.9, 24.5 | 20.7 | 2.96, 3.42 | 26 |

## `capacity`

| A1; A2; A3 | Old | New |
|---|---|---|
| Million transfers a second | 0.92; 1.24; 1.21 | 1.24; 0.93; 1.09 |
| Longest gap, ms | 74; 20; 19 | 10; 23; 18 |
| Writes refused, millions | 4.4; 0.9; 2.4 | 1.4; 1.9; 2.0 |

## `sale`

**The old build's A1 reached the time limit and left no figures.** The new build's A1 and the old build's A3 reached it too, but wrote reports.
In the new build's A1 the replica did not vote within the step's 25 s, so there was no failover.

| | New, A1 | Old, A2 | New, A2 | Old, A3 | New, A3 |
|---|---|---|---|---|---|
| Steady p50; p99, ms | 22; 66 | 44; 96 | 35; 86 | 43; 99 | 20; 52 |
| The same for reads | 24; 94 | 52; 143 | 44; 119 | 48; 139 | 21; 73 |
| Transfers a second during the rebuild | 520,000 | 484,000 | 550,000 | 489,000 | 551,000 |
| p99 during it, ms: writes; reads | 623; 991 | 1,925; 2,294 | 101; 967 | 2,851; 2,818 | 59; 146 |
| Votes after, s | 30.2 | 9.5 | 11.5 | 22.4 | 10.9 |
| The copy: MB; MB/s | 2,228; 74 | 1,793; 189 | 2,075; 180 | 1,809; 81 | 2,272; 209 |
| Writes refused: rebuild; after; failover | 746,542 | 554,652; 262,830; 977,879 | 1,606; 0; 0 | 1,383,500; 0; 5,669 | 0; 0; 0 |
| Reads that failed: rebuild; after; failover | 1,471,655 | 239,829; 137,655; 141,484 | 219,076; 0; 0 | 1,419,151; 31,006; 0 | 0; 0; 0 |
| The whole run: writes refused; unknown | 746,542; 1,019 | 2,570,898; 19 | 171,427; 889 | 2,648,793; 2,520 | 0; 438 |
| Gap, ms: steady; rebuild; failover | 7; 422 | 15; 1,113; 1,672 | 8; 13; 60 | 13; 1,353; 186 | 8; 11; 123 |
| The whole run's longest gap, ms | 422 | 2,941 | 60 | 1,353 | 123 |
| p99 during the failover, ms | | 3,310 | 245 | 475 | 299 |

No call failed in a steady phase. The whole run's counts include time outside the named phases, and every unknown write fell there.

## `crowd`

| B1; B2; B3 | Old | New |
|---|---|---|
| Writes that failed | 0; 0; 0 | 0; 0; 0 |
| Steady p50, ms | 23.3; 14.0; 13.3 | 12.8; 13.6; 12.7 |
| Steady p99, ms | 66; 43; 40 | 35; 40; 37 |
| p50 in the 2 s after the wipe, ms | 43; 48; 46 | 165; 207; 200 |
| p99 of the worst second, ms | 3,801; 3,670; 3,572 | 1,556; 1,573; 1,434 |
| p99 from 2 s after the wipe, ms | 786; 668; 651 | 116; 150; 139 |
| Votes after, s | 8.7; 7.5; 7.5 | 6.6; 6.5; 6.6 |
| Longest gap, ms | 14; 3; 6 | 3; 4; 10 |

## What got worse

None of these was traced.

- In both quiet pairs of `floor`, p99 during the rebuild rose by 1.8 ms in the primary's site, by about 4 ms in the other near site, and by 1.2 ms in the far one. The longest gap rose from 8 and 6 ms to 20 and 26.
- In `crowd`, the median write of the 2 s after the wipe takes four times as long, though the slowest take less than half as long.
- The median capacity is 10% lower. The two ranges are the same, so the busy host may explain that. These runs show no gain in capacity.
- In `sale`, the copy moves 15 to 27% more bytes, and the slowest rebuild was the new build's. Each of its runs left 438 or more writes unknown, where one old run left 19.

## Checked runs under overload

Each of these ran once at d549e7e5, on an idle machine of 32 cores. All passed the checker, and met all their targets.

| Scenario | Longest gap, ms | At d036919d, on starved processors |
|---|---|---|
| `calm-after-overload` | 901 | **Failed:** 15 s without a write. |
| `overload-then-failure` | 1,827 | **Failed:** status said that the cluster was available. |
| `retry-storm` | 32 | **Failed:** p99 was 1,032 ms, against 1,000. |
| `noisy-neighbour` | 60 | |

The failed runs had 16 cores, on which other work left each replica about 0.3 cores. **They were not traced.** Both the commit and the machine differ, so the passes do not show that the cause is gone.
