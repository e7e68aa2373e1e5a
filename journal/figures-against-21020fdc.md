# Against 21020fdc, reads are faster, and most aims are still missed

**Status: superseded.** [The page on performance](../docs/performance.md) has later figures.

The builds ran alternately on a virtual machine of 32 cores and one disk that ran nothing else. Each used its own lab, client and generator. No run was checked.

## `floor` and `capacity`

The steady phase of `floor` lasted 8 s. The climb began at 1.1 million a second.

| | 21020fdc | 68288482 |
|---|---|---|
| Steady p50, ms: east | 6.46, 5.95, 5.66 | 6.59, 6.40, 6.40 |
| west | 8.83, 8.32, 7.97 | 7.20, 7.01, 7.07 |
| south | 18.9, 18.4, 18.0 | 18.2, 17.9, 17.9 |
| Steady p99, ms: east | 10.6, 8.96, 8.83 | 10.2, 9.79, 9.98 |
| p99 during the rebuild, ms: east | 11.0, 10.6, 10.2 | 11.5, 10.9, 11.0 |
| south | 23.6, 23.0, 22.5 | 23.2, 23.2, 22.9 |
| p50 of reads, ms: east | 8.96, 8.45, 8.26 | 5.25, 5.09, 5.02 |
| west | 12.4, 11.6, 11.7 | 5.15, 5.02, 4.96 |
| south | 40.2, 39.4, 39.4 | 15.9, 15.8, 15.7 |
| Votes after, s | 20.7, 20.1, 20.2 | 20.8, 20.7, 20.6 |
| Cores on the busiest replica | 2.85, 2.85, 2.87 | 2.97, 2.96, 2.94 |
| Capacity, million a second | 1.27, 1.37, 1.37 | 1.25, 1.36, 1.26 |
| The climb's longest gap, ms | 115; 92; 68 | 64; 2,322; 20 |

We did not trace the gap of 2.3 s. [One of three climbs at d960bff3](small-calls-run-to-completion.md) had a gap of 1.1 s, with no view change.

## `sale` and `crowd`

Steady phases lasted 5 s. After the vote, `sale` ran for 2 s before the kill and 3 s after it. The last phase of `crowd` lasted 8 s.
We had time for two pairs, not three, and **the host was busy.** Each round of both scenarios took about 130 s.

| | 21020fdc, first | 6e765311, first | 21020fdc, second | 6e765311, second |
|---|---|---|---|---|
| Seconds that processors waited for the host | 546 | 821 | 260 | 422 |
| `sale`: steady p50 and p99, ms | 51, 145 | ended after 100 s | 44, 158 | 155, 424 |
| Steady p99 of reads, ms | 2,966 | | 2,540 | 492 |
| Reads that failed: steady; rebuild; failover | 666,360; 5,042,934; 503,003 | | 655,476; 6,052,712; 489,066 | 65,535; 4,633,820; 361,791 |
| Writes refused; unknown | 418; 0 | | 41,119; 2 | 12,582,186; 2,359 |
| Transfers a second during the rebuild | 551,000 | 197,000 to 327,000 at the end | 550,000 | 412,000 |
| p99 during the rebuild, ms: writes; reads | 283; 3,326 | | 264; 3,457 | 1,769; 2,327 |
| Votes after, s | 32.5 | had not voted | 38.7 | 40.7 |
| The copy, MB/s | 137 | | 116 | 125 |
| The failover's gap, ms | 414 | | 497 | 584 |
| `crowd`: steady p50 and p99, ms | 37, 177 | 151, 420 | 20, 87 | 75, 254 |
| Writes that failed | 20,049 | 0 | 0 | 0 |
| p99 of the worst second, ms | 4,981 | 4,588 | 3,621 | 4,719 |
| p99 from 2 s after the wipe, ms | 5,112 | 1,343 | 987 | 1,466 |
| Votes after, s | 33.2 | 12.0 | 20.8 | 10.2 |

The new build's second `sale` also reached the limit of 100 s, but wrote a report with all its phases.

**The host may not explain all of the loss.** The new build's second round waited less than the old build's first. Yet its steady p50 was twice as high in `crowd` and three times as high in `sale`, where it also refused far more writes.
We have not profiled either. In `sale` the new build answers reads that the old one failed, which may take processors from writes. In `crowd` we would look first at [the client port's threads](small-calls-run-to-completion.md), and at the generator, which changed too.
