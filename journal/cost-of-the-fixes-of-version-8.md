# The fixes of version 8 leave the latency of `floor` as it was, and its vote 0.2 s later

**Status: current.**

`scenarios/targets/floor.toml` ran on 32 cores, alternately at a5bef346 and at ed936117, each under its own lab. Every run was checked, acknowledged about 7.06 million writes, lost none, and broke no promise.

| | a5bef346 | ed936117 |
|---|---|---|
| p99 in the primary's site during the rebuild, ms | 11.5, 11.2, 10.4 | 13.2, 10.2, 10.2 |
| Seconds until the vote | 22.1, 22.0, 22.1 | 22.2, 22.2, 22.4 |
| p50 in the slower of the near sites, ms | 6.9, 6.8, 6.6 | 8.1, 6.2, 6.0 |
| Longest gap, ms | 15, 11, 9 | 13, 11, 46 |

The host disturbed the first run of ed936117 most: its processors waited 176 s in all, against 15 to 35 s in the runs of a5bef346, and 1 to 3 s in the other two. So the lower latencies are no gain.
The vote came 0.1 to 0.3 s later in every pair, which is the one difference that repeats. The gap of 46 ms was not traced.

`day`, `capacity` and any larger rebuild were not measured. [Each bug's page](bugs/README.md#found-in-a5bef346) has the cost of its own fix.
