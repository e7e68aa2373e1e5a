# The lab's targets at 339c7ae, and soon after

**Status: superseded.** [The page on performance](../docs/performance.md) has later figures, and the method.

## Compared with the baseline

The tag `baseline` (3180730) is the first working version. It and commit 339c7ae ran alternately, on a machine that ran nothing else. Each used its own lab,
client and load generator, so some of the difference comes from those. In `rebuild`, the baseline also waited 7 to 117 times as long for the host's
processors, most of all in its first run. The tables show every run.

![Three runs each of rebuild](performance-baseline.svg)

The scenario `rebuild` wipes a follower in the west. The ideal time for the rebuild is 37 s.

| Version | Votes after | p99 before → during the rebuild: east | west | south | Worst second: east, west, south |
|---|---|---|---|---|---|
| baseline, in a run that broke P5 | **126 s** | over 10,000 throughout | the same | the same | the same |
| baseline | **69.5 s** | 21.5 → **50.4** | 24.7 → **57.1** | 35.1 → **63.2** | **99, 287, 113** |
| baseline | **79.1 s** | 18.4 → **70.7** | 22.1 → **82.4** | 31.7 → **87.0** | **127, 243, 145** |
| 339c7ae | 36.9 s | 7.46 → 9.09 | 10.3 → 12.0 | 20.2 → 21.9 | 12, 15, 28 |
| 339c7ae | 36.9 s | 11.1 → 10.5 | 14.3 → 13.4 | 24.2 → 23.3 | 17, 21, 31 |
| 339c7ae | 36.9 s | 8.16 → **13.1** | 11.1 → **16.0** | 21.1 → **26.2** | **40, 46, 55** |

The second run of 339c7ae had a latency spike before the wipe. That raised its steady p99, and so made its targets easier. The miss in the third run was not traced.
In the misses that were traced, the shared disk had paused for all five replicas at once. See [what a rebuild costs](prefer-donors-outside-the-quorum.md).

The scenario `peak` offers 1,000,000 transfers a second for 60 s. Each row has three runs.

| Version | Transfers a second | p99 | The checker's verdict |
|---|---|---|---|
| baseline | **13,000; 457,000; 474,000** | **10,027; 610; 586** | **broke P5**; passed; passed |
| 339c7ae | 1,000,000 in all three | 25.9; 21.1; 22.7 | passed |

## Every target

These figures are from 339c7ae, on a second 32-core machine. Its processors are Intel's, while the first machine's are AMD's. The table shows every run.
Figures marked † are from 49e774c, after two fixes to the search for duplicates. Figures marked ¹ were measured on a machine like the first.

The *floor* is the lowest possible latency: the round trip to the nearest quorum, plus one sync.

| Scenario | Target | Measured | Verdict |
|---|---|---|---|
| `rebuild`, four runs | votes within 1.3 × the ideal time | 36.6, 36.9, 36.9, 36.6† s | met |
| | p99 within 1.1 × the steady p99 + 1, in every site | east: 6.8 → 6.8, 6.6 → 6.9, 8.4 → 8.1, 5.5 → 6.5† | met |
| | no second above 2 × the steady p99 | east: 11, 9, 12, 10† | met |
| | under 5% copied from the primary; bytes copied within 1.1 × the data | nothing from the primary; 4.4 GB | met |
| `rebuild` of a follower in the east, and of one in the south | time and p99, as above | 37.0 s, 6.0 → 6.8; and 36.7 s, 5.8 → 6.6 | met |
| | worst second, as above | east: **13.6** against a limit of 12.0; and **15.0** against 11.5 | **missed** |
| `rebuild` with rate control off | none | 35.7 s; p99 5.9 → 14.3 | |
| `rebuild-20g`¹ | time, as above; at most 4 GiB of memory; a restarted replica votes within 10 s | 168 s, with an ideal of 173 s; 2.53 GiB; 3.2 s | met |
| | p99 and worst second, as above | east: 7.8 → 8.8; and 14 | met |
| `site-fire` | p99 within 1.25 × its value before the rebuilds, in every site | 41.2 → 42.0, and 1.13 × in the worst site. The two replicas voted after 27 and 35 s. | met |
| `moving-target`, `second-failure`, `rolling-wipe` | the rebuilds finish, and nothing is lost | 59 s; writes resumed in 4.2 s; 6 to 9 s for each replica | met |
| `steady` | p50 within 1.5 of the floor, which is 2.1 | **4.48**. In other scenarios, before their faults: 3.8 to 4.4. | **missed** |
| | p99 within 5 of the floor | 6.9. In other scenarios: 5.0 to 8.4. | met here, but sometimes **missed** |
| | p99.9 under 25 | 20.9 | met |
| | at most 2 cores | **2.67**. In other scenarios: 2.3 to 2.5. | **missed** |
| `steady-10m`¹, at d7c7785 | no needless view change | none, in 73 million writes | met |
| `burst` | p99 under 50; nothing refused | 42.0; nothing refused | met |
| `peak` | 1,000,000/s with p99 under 50 | 1,000,000; p99 22.4, and 17.9† | met |
| `peak-random` | 500,000/s with p99 under 50 | 500,000; p99 7.3 | met |
| `peak-20g` | 80% of the rate of `peak` | **791,900 with p99 379**¹, on a busy host; and 800,000 with p99 15.2† | **missed** in one run of two |
| `peak-random-20g`¹ | 80% of the rate of `peak-random` | 400,000; p99 30.9, on a busy host | met |
| `many-connections` | 120,000/s with p99 under 50 | 120,000; p99 29.6 | met |
| `failover` | gap under 300; latency normal within 2 s | 80 to 82, depending on the site; 0.2 s | met |
| failover from a primary that is frozen, cannot receive, or has a stalled disk | gap under 1 s; latency normal within 2 s | 447 to 474, 556 to 596, and 441 to 454; 0.6 to 0.7 s | met |
| `slow-follower` | p99 within 1.1 × the p99 with that follower stopped | 17.7 stopped, 17.9 with a slow disk, 17.9 with a slow link. In the east: 6.59, 7.04 and **7.26**, against a limit of 7.25. | met, except in the east with a slow link |
| `overload` | commits at 90% of capacity | 1,079,000 commits a second, of a capacity of 1,483,000, which is **73%** | **missed** |
| | bounded memory; prompt refusals; latency normal within 2 s | 1.94 GiB. Refusals took 34 at p99 in the east, 30 in the south, and **1,004** in the west, where 183,000 calls reached their deadline. Normal after 1.9 s. | met, except in the west |
| `rolling-restart` | nothing lost; no gap over 100 | nothing lost; 4 | met |

What causes the misses, and what was tried:

- **`steady`.** The latency is made up of a round trip of 2.0 ms, 0.5 ms in the kernel and the link emulator, 0.4 ms for a follower's write, and about a dozen wake-ups of a thread. Go's scheduler uses a quarter of the
  CPU time. A replica that was limited to three processors used 2.0 cores, but even a limit of four made `rebuild` slower. Proposing entries more often gained at most 0.06 ms.
  See the journal on [wake-ups](fewer-thread-wake-ups.md) and on [batching](paced-batching.md).
- **`overload`.** Capacity is defined as the best three seconds of a climb. Even a plain load that is held at that rate for 20 s gets only 88% of it. Also, the two western replicas share a link that carries about 1,040,000 transfers a second,
  and the primary limits how far the better of the two may fall behind. Three alternating pairs of runs (*unchecked*) compare the code before and after [load shedding and that limit](load-shedding-and-follower-lag-bound.md) were added.
  Commits were 49, 48 and 64% of capacity before, and 72, 65 and 47% after. Refusals took 218, 162 and 794 ms at p99 before, and 24, 24 and 15 ms after.
- **Rebuilds.** With one follower gone, the quorum has no spare replica to hide a slow one, and the replica that is rebuilt shares a disk with the others. See the journal on [rate control](delay-based-rebuild-rate-control.md),
  which also estimates about five hours for 2 TB. With no cap on the links, the rebuild takes 13 to 16 s: see [compression and pipelining](compress-and-pipeline-rebuilds.md).
- **Restarts** after a power cut took 2.5 to 4 s with the whole lab on eight cores: see [bookmarks](bookmarks-shorten-replay.md). The correctness fixes then [raised 3.1 s to 3.6](cost-of-the-fixes.md#restarts), with seven replicas.
  On cold memory, restarts have taken [up to 26 s](bugs/promise-restart-outlasts-p5-on-slow-memory.md).

## After the new flow control, index and membership

The aim was to stay within 10% of cf594d3. **That has not been shown.** We timed both alternately, three times, but the host was busy, and the runs of one commit differ by more than 10%.

| In the primary's site | cf594d3 | 138cfc7; for `rebuild`, 729a996 |
|---|---|---|
| Steady p99, before the failure in `failover`, ms | 16.8, 9.9, 7.7 | 11.8, 8.2, 9.3 |
| `failover`: the longest gap in any site, ms | 86, 97, 82 | 80, 88, 98 |
| `peak`, 15 s: p99, ms | 34, 56, 28 | 101, 29, 25 |
| `rebuild`: p99 before → during, ms | 26 → 29, 12 → 33, 28 → 26 | 33 → 46, 30 → 24, 35 → 34 |
| `rebuild`: votes after, s | 49.8, 47.2, 40.1 | 50.7, 46.6, 41.4 |

The latency targets of `steady-2tb-model` and `rebuild-2tb-model` have not been measured at full size.
