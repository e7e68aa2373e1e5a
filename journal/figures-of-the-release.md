# The release's figures, run by run

**Status: superseded.** See [the figures of version 7](figures-of-version-7.md), which lack `crowd` and `failover`.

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

## Second series: bf46cfb3

| Scenario | Settings |
|---|---|
| `targets/sale` | `preload.size=1GB`, `replica.log.retain_size=1GB`; steps 1, 2 and 5 after 1, 8 and 3 s |
| `failover` | `load.accounts=1000000`, 200 MB preloaded and retained; steps 1, 2, 3 and 5 after 1, 3, 4 and 1 s |
| `overload` | The same accounts and history, `load.rate=500000`; steps after 1, 1, 1, 10 and 3 s |
| `targets/floor`, not checked | Steps 3 and 5 after 8 and 1 s |

**The host starved the old build's first round.** Its `sale` lost 2,447 processor-seconds and left no report, and its `floor` was skipped for lack of time.
The new build passed all nine checks. The old build's last two runs of `overload` could not be checked to their end, since no reader saw some positions, which had probably expired. Its other six checks passed.

| `floor` | Old | New |
|---|---|---|
| Withheld | 2, 8 | 6, 42, 0 |
| Steady p50: the primary's site | 5.98, 6.27 | 6.88, 7.49, 6.88 |
| the near site | 8.32, 8.64 | 7.55, 8.45, 7.68 |
| the far site | 18.4, 18.7 | 18.4, 19.3, 18.6 |
| Steady p99: the primary's site | 8.70, 9.98 | 11.5, 12.9, 11.2 |
| p50 of reads: the primary's site | 8.51, 8.77 | 5.54, 5.82, 5.38 |
| the far site | 39.7, 40.2 | 16.1, 16.6, 16.1 |
| p99 in the rebuild: the primary's site | 10.3, 11.9 | 16.5, 19.1, 15.2 |
| the near site | 12.7, 14.1 | 20.6, 23.2, 18.9 |
| the far site | 22.8, 24.2 | 25.5, 26.8, 25.7 |
| Votes after, s | 20.0, 20.2 | 20.9, 20.9, 20.8 |
| Longest gap: in the rebuild | 4, 4 | 23, 3, 5 |
| in the whole run | 20, 20 | 23, 13, 10 |

The rebuild's p99 is also about 2.5 ms above [that of b4503218](figures-against-0286c766.md), and above a run without posting lists. Lists now decode each range twice, which may be the cause. Those runs had other hosts.

| `sale` | Old | New |
|---|---|---|
| Withheld | 1, 10 | 2, 0, 3 |
| Steady p50 | 19.6, 23.0 | 23.2, 21.2, 25.0 |
| Steady p99 | 40.7, 51.2 | 55.0, 55.6, 59.1 |
| p99 in the rebuild: writes | 61.4, 63.7 | 55.6, 56.1, 80.4 |
| reads | 1,044; 1,155 | 122, 106, 211 |
| Writes refused | 0, 0 | 0, 0, 0 |
| Writes left unknown: in the phases | 3, 4 | 0, 0, 0 |
| in the whole run, which counts the final retries of expired ids | 3, 4 | 1,313; 828; 1,066 |
| Reads that failed | 2,041,195; 2,189,133 | 184; 0; 4,268 |
| Votes after, s | 7.6, 8.1 | 15.1, 10.9, 13.8 |
| MB copied | 1,428; 1,445 | 1,838; 2,274; 2,080 |
| The failover's gap | 174, 180 | 106, 157, 153 |
| p99 in the failover | 188, 199 | 169, 268, 256 |

In `failover`, the worst site's gap was 99, 92 and 81 with the old build, and 74, 65 and 67 with the new. In every run p99 was normal after 0.2 s.

## Overload got worse

| `overload` | Old | New |
|---|---|---|
| Withheld | 579, 3, 106 | 49, 34, 8 |
| The climb's best rate, million a second | 0.79, 1.33, 1.31 | 1.03, 1.13, 1.06 |
| Million commits a second, at three times that | 0.49, 0.96, 0.85 | 0.58, 0.67, 0.62 |
| Longest gap | 99, 50, 55 | 941, 551, 440 |
| Writes left unknown in the overload, thousands | 1, 999, 21 | 412, 134, 226 |
| p99 of the time that a failure takes | 251; 1,004; 109 | 1,004; 61; 522 |

Half of that load's ids are random, and expiry now keeps a receipt for each of those. We suspected that execution waits for the thinning, and made a few more runs at 34d7b71a, unchecked, on a quiet host.

| | Build | The climb | Million commits a second | Longest gap | Unknown, thousands |
|---|---|---|---|---|---|
| Only UUIDv7 ids | Old | 1.33, 1.26 | 1.02, 1.04 | 67, 32 | 468, 23 |
| | New | 1.31 | 0.76 | 31 | 1,683 |
| The scenario's own ten million accounts and 1 GB | Old | 1.22 | 0.87 | 25 | 0 |
| | New | 1.05 | **0.42** | **1,651** | 177 |

So the gaps come with random ids, which fits the thinning. No profile confirms that, and no test holds it. A second loss, of a quarter, remains without random ids. [The gaps have since been fixed](bugs/stall-overload-pauses-for-thinning.md), and [the loss has been traced](bugs/stall-overload-commits-under-four-fifths.md).

## Against 88c03a82

In three alternating, checked runs of `capacity`, 88c03a82 reached 1.19, 1.22 and 1.22 million transfers a second, and cd85e3f6 reached 1.08, 1.29 and 1.29. The host was busiest in the run of 1.08.
All six runs of `floor` beside them reached a limit of 70 s, which was too short for a checked run, and left no figures.

## Not run

There was no time for `wide`, `sale` with its full 4 GB, a wipe at a million transfers a second, `churn`, the cost of archiving, or etcd and NATS.
