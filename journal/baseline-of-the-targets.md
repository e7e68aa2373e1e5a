# The baseline of every target at 862f73da

**Status: current.**

These are the figures of 862f73da's server under [the new generator](lab-measures-the-server.md). Machines differ by more than most gains do, so judge a change by its ratio in `ledgerlab compare`, and not against this page.

```sh
go run ./cmd/ledgerlab compare 862f73da --unchecked
```

The machine was virtual and otherwise idle, with 32 AMD EPYC cores, 128 GiB of memory and one disk. Its host had other tenants. The lab was that of 6542cb42, and of db791850 for `wide`.
`capacity` and `overload` had their data in memory. **No run was checked against the promises.** Every cell has three consecutive runs, in order. Times are in milliseconds, unless a row says otherwise.
An earlier attempt at `wide` was stopped after 337 s, on a disturbed host, before its first run had ended.

## Capacity and overload

| Scenario | Thousand receipts a second | Seconds by which the lists trailed |
|---|---|---|
| `capacity` | 1,317, 1,296, 1,310 | 15.6, 16.2, 15.3 |
| `capacity-random` | 1,141, 1,218, 1,210 | 17.0, 16.4, 16.7 |
| `capacity-payments`, with resolves | 345, 368, 360 | 24.5, 55.1, 19.6 |

The lists trail by about all the history that is retained, so this server makes hardly any at its peak.

| `overload` | |
|---|---|
| Capacity by the climb, thousands a second | 1,140, 1,120, 1,193 |
| Commits, thousands a second | 994, 962, 956 |
| … as a share of capacity | 87%, 86%, 80% |
| p99 of the time that a failure takes | 14.0, 10.9, 11.8 |
| Writes of unknown outcome | 155, 2,354, 10,092 |
| Peak memory, GiB | 2.57, 2.61, 2.56 |
| Seconds until p99 is normal | 0.7, 0.4, 0.5 |

Under the old generator, on other days, that share was 51 to 76%. The server is the same, so this is no gain for users.

## The other targets

| Scenario | Figure | Runs |
|---|---|---|
| `floor` | p50 in the two near sites | 9.6, 7.81, 9.02 |
| | p99 in the far site during the rebuild | 27.0, 26.1, 28.7 |
| | Reads' p50: east; west; south | 6.69, 5.70, 6.30; 6.56, 5.54, 6.40; 17.3, 16.4, 17.2 |
| | Seconds to vote | 22.3, 22.0, 22.3 |
| `long` | Seconds to vote | 96.4, 93.0, 99.4 |
| `day` | Steady p50 in the far site | 38.1, 36.4, 34.8 |
| | p99 during the rebuild: west; south | 51.2, 37.4, 50.9; 63.2, 55.6, 60.4 |
| | Seconds to vote | 31.9, 29.4, 29.6 |
| `fire` | p99 during the rebuilds: east; south | 50.7, 51.2, 50.4; 36.9, 38.9, 37.4 |
| | Seconds until the first replica votes | 19.2, 24.1, 20.0 |
| `sale` | Failed calls | 38,113, 1,079,063, 0 |
| | p99 during the rebuild, in all sites: writes; reads | 62.7, 139, 49.9; 138, 428, 82.4 |
| | The copy, MB/s | 210, 113, 212 |
| | The failover's gap | 115, 177, 143 |
| `crowd` | p99 in all sites: steady; from 2 s after the wipe | 41.0, 40.4, 35.1; 274, 158, 161 |
| | Seconds to vote | 7.41, 6.78, 6.76 |
| `wide` | p99 during the rebuild, in all sites | 643, 676, 528 |
| | Seconds to vote: after the restart; after the wipe | 18.8, 26.6, 16.7; 87.4, 117.3, 89.3 |
| | Failed calls, in millions: steady; restart; rebuild | 4.2, 4.0, 4.3; 0.6, 1.9, 0.9; 5.5, 9.9, 6.5 |

No call failed in `floor`, `long`, `day`, `fire` or `crowd`. `wide` committed only about 480,000 of its 550,000 a second, even before any fault. We did not trace why.

## By phase

p50 and p99 are for the primary's site, and the worst second is for all sites. The next three columns are medians. The last two have the generator's lateness at p99, and the share of the cores that the host took.

| Phase | p50 | p99 | Worst second's p99 | Busiest replica's cores | Primary's µs an operation | Generator's cores | Lateness | Stolen, % |
|---|---|---|---|---|---|---|---|---|
| `floor` steady | 8.51, 7.14, 8.00 | 18.8, 12.0, 14.8 | 26.9, 24.1, 25.3 | 2.90 | 24.1 | 2.99 | 1.6, 1.3, 1.5 | 7.2, 1.0, 5.2 |
| rebuild | 7.74, 7.87, 9.09 | 19.8, 16.8, 20.7 | 29.7, 27.4, 30.3 | 3.39 | 23.7 | 3.02 | 1.4, 1.3, 1.6 | 2.1, 2.2, 6.3 |
| `long` steady | 15.2, 10.7, 10.9 | 38.4, 22.0, 22.5 | 55.0, 30.7, 29.6 | 3.86 | 31.8 | 2.12 | 2.7, 2.8, 2.7 | 1.5, 0.1, 0.1 |
| rebuild | 12.6, 9.6, 14.9 | 30.6, 50.4, 49.9 | 55.0, 67.6, 73.7 | 3.19 | 22.3 | 2.41 | 1.8, 1.6, 1.6 | 0.9, 0.1, 0.1 |
| two down | 22.0, 21.6, 21.0 | 33.0, 30.8, 30.1 | 65.0, 59.4, 61.7 | 3.02 | 20.6 | 2.42 | 1.5, 1.4, 1.3 | 0.2, 0.1, 0.1 |
| `day` steady | 16.3, 15.4, 15.4 | 38.1, 36.6, 36.6 | 76.8, 65.0, 62.5 | 3.13 | 20.0 | 2.12 | 2.5, 2.5, 2.3 | 0.6, 0.1, 0.1 |
| rebuild | 18.7, 16.9, 17.3 | 42.8, 34.8, 36.9 | 70.7, 51.2, 74.2 | 3.55 | 20.0 | 2.05 | 2.1, 2.5, 2.7 | 0.9, 0.1, 0.1 |
| two down | 37.6, 37.6, 37.4 | 108, 109, 118 | 225, 204, 228 | 3.01 | 18.0 | 1.61 | 2.9, 2.4, 2.6 | 0.1, 0.1, 0.1 |
| `fire` steady | 8.70, 7.94, 8.51 | 16.6, 17.4, 16.4 | 29.4, 46.8, 28.9 | 3.70 | 12.1 | 4.06 | 2.3, 2.2, 2.6 | 0.1, 0.1, 0.1 |
| fire | 17.9, 19.1, 18.8 | 178, 153, 169 | 216, 195, 211 | 3.41 | 9.9 | 3.14 | 2.0, 1.8, 1.8 | 0.1, 0, 0.1 |
| survivors | 18.4, 18.4, 18.4 | 23.6, 23.4, 23.3 | 46.8, 47.1, 46.8 | 3.60 | 9.9 | 3.19 | 1.7, 1.7, 1.6 | 0.1, 0, 0.1 |
| rebuild | 19.1, 19.6, 18.8 | 26.9, 28.8, 27.0 | 53.8, 54.8, 54.3 | 4.31 | 10.0 | 3.40 | 2.3, 2.6, 2.5 | 0.1, 0.1, 0.1 |
| `sale` steady | 18.6, 17.2, 17.7 | 45.6, 47.9, 45.6 | 61.7, 69.1, 62.5 | 4.09 | 7.2 | 6.36 | 7.0, 6.8, 7.3 | 0.2, 0.1, 0.2 |
| rebuild | 20.9, 31.7, 20.6 | 61.2, 132, 47.4 | 94.2, 309, 66.6 | 4.85 | 6.8 | 6.19 | 5.6, 4.5, 5.9 | 0.1, 0.1, 0.1 |
| failover | 15.9, 16.5, 17.2 | 140, 258, 225 | 210, 313, 289 | 4.79 | 8.5 | 7.40 | 5.5, 6.0, 5.4 | 0, 0.1, 0.1 |
| `crowd` steady | 11.9, 12.2, 10.9 | 40.7, 37.6, 34.8 | 69.6, 56.1, 48.4 | 3.27 | 27.3 | 9.79 | 8.0, 7.0, 6.8 | 0, 0, 0 |
| move | 138, 139, 120 | 618, 469, 680 | 1,556, 1,384, 1,393 | 3.77 | 29.4 | 12.0 | 455, 240, 532 | 0, 0, 0 |
| later | 24.7, 24.7, 22.4 | 95.2, 114, 95.2 | 350, 218, 272 | 3.62 | 26.9 | 9.97 | 24, 26, 23 | 0, 0, 0 |
| `wide` steady | 28.8, 10.9, 13.3 | 922, 1,081, 938 | 1,679, 1,303, 1,565 | 3.42 | 6.8 | 4.03 | 4.9, 3.7, 3.6 | 9.0, 0.4, 0.1 |
| restart | 13.6, 106, 15.4 | 836, 786, 1,245 | 983, 1,065, 1,360 | 3.56 | 6.7 | 4.10 | 4.4, 3.9, 3.8 | 1.9, 0, 0 |
| rebuild | 125, 87.0, 130 | 631, 803, 561 | 864, 1,606, 967 | 3.14 | 5.9 | 3.26 | 3.9, 3.3, 3.3 | 0.4, 0.1, 0 |
| `capacity` peak | 90.1, 60.9, 92.7 | 313, 295, 362 | 338, 315, 397 | 4.52 | 3.3 | 3.18 | 4.9, 4.6, 4.7 | 0.2, 0.2, 0.2 |
| `capacity-random` peak | 69.6, 153, 79.4 | 362, 406, 293 | 393, 428, 315 | 4.94 | 4.0 | 2.73 | 5.9, 5.3, 5.5 | 0.5, 0.1, 0 |
| `capacity-payments` peak | 119, 1,262, 59.9 | 362, 1,679, 239 | 393, 1,688, 322 | 3.70 | 9.1 | 2.26 | 4.4, 4.6, 4.6 | 0.2, 0, 0.1 |
| `overload` | 1.46, 1.23, 1.18 | 508, 457, 569 | 721, 647, 721 | 4.47 | 4.0 | 4.89 | 6.6, 6.8, 7.0 | 0, 0.1, 0 |

**The generator is still not cheap at low rates.** At `capacity` it takes 10% of the machine. But at 120,000 a second it takes as much as a replica, and in `overload`'s steady phase, with four processes, 7.3 cores.
It was never under 1 ms late at p99. In `sale`'s steady phase and in `crowd` it was saturated, so those latencies measure the lab too. The host disturbed `floor` and the first run of `wide`.

## The fixes since 862f73da cost no speed that three runs can show

These runs alternated with db791850, at cluster version 7, and were unchecked. `floor` had a steady phase of 10 s, on the same kind of machine, and its host was disturbed.
`capacity` had an approach of 8 s and a peak of 10 s, on 18 Intel cores of a busy machine. That approach was too short to reach the limit before the peak began. No other target was compared.

| | 862f73da | db791850 | Ratio of the medians |
|---|---|---|---|
| `floor`: steady p50 | 8.03, 7.49, 7.01 | 8.45, 7.55, 7.33 | 1.01 |
| Steady p99 | 17.7, 13.0, 11.6 | 84, 15.0, 14.9 | 1.15 |
| p99 during the rebuild | 27.6, 92.2, 19.1 | 22.7, 21.0, 24.7 | 0.82 |
| The primary's µs an operation, steady | 23.7, 24.5, 24.7 | 23.3, 24.3, 24.4 | 0.99 |
| The primary's run-queue wait, steady, s/s | 1.30, 1.32, 1.33 | 1.34, 1.35, 1.34 | 1.01 |
| Seconds to vote | 21.6, 21.4, 20.9 | 21.3, 21.0, 21.2 | 0.99 |
| `capacity`, thousands a second | 1,215, 1,492, 1,313 | 1,293, 1,283, 1,429 | 0.98 |
| The primary's µs an operation | 2.53, 2.10, 2.39 | 2.38, 2.40, 2.52 | 1.00 |

Steady p99 was higher in each of the three pairs, and the rebuild's was lower in two. The host's noise was larger than either difference.

So `floor` ran again, alternating with 946a0558, unchecked, with a steady phase of 15 s. The host disturbed the first pair. No call failed.

| | 862f73da | 946a0558 |
|---|---|---|
| Steady p50 | 7.39, 6.53, 6.46 | 6.78, 6.72, 6.50 |
| Steady p99 | 13.1, 10.7, 10.2 | 11.3, 10.9, 10.6 |
| p99 during the rebuild | 17.8, 13.2, 13.6 | 14.3, 13.8, **29.2** |
| Seconds to vote | 24.2, 24.1, 24.3 | 24.2, 23.9, **33.1** |
| Cores of the busiest replica, steady | 2.84, 2.91, 2.92 | 2.88, 2.92, 2.92 |

The medians are within 6% of each other. The last run's rebuild was far worse, on a host that showed no disturbance, and we did not trace it.
