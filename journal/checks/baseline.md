# The baseline

**Status: superseded.** [The page on performance](../../docs/performance.md) has later figures.

The tag `baseline` is commit `3180730`, the first on which `scenarios/rebuild.toml` ran from start to
finish. Nothing had been tuned. To repeat it:

    git checkout baseline && go run ./cmd/ledgerlab run scenarios/rebuild.toml

Five replicas shared one 32-core machine and its one disk with the load, the link emulator, and other
work that kept the load average near 28. So these figures say where we began, and are no fair
measure to compare against: for that, time both commits in turn on a quiet machine.

The load is 120,000 transfers a second. The wiped follower is in the second site, behind a 1 Gbit/s
link. The second run is of the next commit, `7d599df`, which adds only the simulator.

| | First run | Second run |
|---|---|---|
| Steady p50 / p99, all clients | 7.9 / 29.7 ms | 7.8 / 26.4 ms |
| Steady p50 / p99, the primary's site | 5.5 / 21.5 ms | 5.6 / 19.6 ms |
| **p99 during the rebuild** | **139 ms** | **72.7 ms** |
| Its worst second | 330 ms | 228 ms |
| **Time until it votes** | **83.6 s** | **71.3 s** |
| The ideal | 37.1 s | 37.2 s |
| Retained / copied | 4.25 / 4.52 GB | 4.27 / 4.52 GB |
| From the primary | 0% | 0% |
| Cores on the busiest replica, steady | 2.3 | 2.8 |
| Peak memory a replica | 2.35 GB | 2.29 GB |
| Acknowledged / lost | 14,521,028 / 0 | 13,041,036 / 0 |

Every promise was kept, and both of the targets that matter were missed. About ten seconds of each
rebuild came after the last byte had arrived.
