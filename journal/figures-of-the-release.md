# The release's figures, run by run

**Status: current.**

[The page on performance](../docs/performance.md) summarises these runs. 21020fdc ("old") and the new build ran alternately, old first, three times, on a virtual machine of 32 cores and one disk that ran nothing else.
Each used its own lab, client, generator and checker, with the same scenario files. Cells list the runs in order, and times are in milliseconds unless a row says otherwise.
"Withheld" is the processor-seconds for which the machine waited for its host during a run, including the run's set-up and check.

## First series: 1b51d440

`floor` and `crowd` were unchanged. `capacity` began at 1.1 million a second. The comparison with Dragonboat had `-steady 6s`.
All 18 runs of the lab were checked, and passed. The old build's first `floor` reached our limit of 160 s, but wrote its whole report. **The host was busy in most runs.**

| `floor` | Old | New |
|---|---|---|
| Withheld | 302, 128, 25 | 309, 98, 205 |
| Steady p50: the primary's site | 10.7, 7.65, 6.24 | 14.6, 8.38, 10.3 |
| the near site | 13.3, 10.0, 8.51 | 16.4, 9.54, 12.1 |
| the far site | 23.3, 20.2, 18.6 | 23.9, 20.2, 21.6 |
| Steady p99: the primary's site | 21.5, 13.4, 9.41 | 30.8, 17.5, 26.6 |
| p50 of reads: the primary's site | 13.8, 10.4, 8.64 | 9.41, 6.43, 7.42 |
| the near site | 18.7, 14.1, 11.9 | 9.34, 6.37, 7.36 |
| the far site | 46.8, 42.5, 39.7 | 19.7, 17.2, 18.0 |
| p99 in the rebuild: the primary's site | 18.8, 14.5, 10.6 | 26.4, 19.1, 25.2 |
| the near site | 21.8, 17.3, 12.7 | 30.3, 22.9, 28.4 |
| the far site | 31.4, 27.4, 22.9 | 32.6, 26.5, 31.2 |
| Votes after, s | 21.9, 22.0, 21.6 | 22.4, 23.8, 23.1 |
| The busiest replica's cores, steady | 2.27, 2.54, 2.79 | 2.51, 2.77, 2.60 |
| Longest gap | 37, 12, 8 | 17, 27, 8 |

The first two pairs lost about equal time to the host, and **in both the new build's writes were slower in the primary's site.** It sends more packets and uses more processor time, so a busy host probably hurts it more. We did not trace that.

| `capacity` | Old | New |
|---|---|---|
| Withheld | 1, 5, 18 | 25, 48, 4 |
| Million transfers a second | 1.41, 1.31, 1.33 | 1.22, 1.24, 1.37 |
| Longest gap | 31, 25, 21 | 12, 18, 18 |

| `crowd` | Old | New |
|---|---|---|
| Withheld | 259, 3, 137 | 135, 82, 7 |
| Writes that failed | 108, 0, 0 | 0, 0, 0 |
| Steady p50 | 31.7, 15.7, 105 | 21.8, 18.4, 15.4 |
| Steady p99 | 182, 80.9, 340 | 66.6, 56.6, 44.5 |
| p50 in the 2 s after the wipe | 350, 99.8, 98.8 | 291, 279, 247 |
| p99 of the worst second | 3,703; 3,572; 3,932 | 1,933; 1,909; 1,786 |
| p99 from 2 s after the wipe | 1,630; 791; 860 | 1,004; 494; 184 |
| Votes after, s | 30.4, 13.3, 13.1 | 11.6, 10.5, 8.28 |

| `bench/peers` | Old | New | Dragonboat, packed |
|---|---|---|---|
| Peak, million a second | 1.64, 2.03, 1.84 | 1.63, 1.91, 1.67 | 1.47, 1.50, 1.41 |
| p99 at that peak | 62.9, 49.0, 52.1 | 55.4, 49.8, 55.4 | 78.5, 185, 160 |
| The best rate with p99 under 50 | 1.09, 2.03, 1.44 | 1.25, 1.91, 1.07 | 0.61, 1.05, 1.05 |
| p50 at 120,000 a second | 3.2, 2.3, 2.6 | 2.6, 2.3, 3.1 | 3.8, 3.2, 3.7 |
| p99 at that rate | 6.2, 3.6, 4.5 | 6.2, 4.8, 5.9 | 5.7, 4.6, 5.7 |
| The longer gap of two kills | 47, 38, 37 | 44, 42, 49 | 1,527; 1,614; 1,574 |

In one earlier trial on a quiet host, with peaks of 3 s, Dragonboat reached 2.04 million, 21020fdc 2.00, and a build shortly before 1b51d440 reached 1.84. So our lead at the peak is not certain.
