# The outside run with seed 10401 failed through the checker's own fault

**Status: current.**

**How it showed.** `blackbox/run -every -seed 10401`, at 21020fdc on two cores, failed `liveness`, `gap` and `logs-differ` in `three-standbys`. That looked like a cluster that never resumed and whose logs differed.

**The cause.** The checker's proxy must learn which replica has dialled, so that it can harm that link. It scanned `/proc` for every dial, even for one that the replica had given up.
A replica gives up after 1.5 s and dials again. So once the scans outlasted that time, dials came faster than scans ended. An instrumented run had 2,505 scans waiting. When they had drained,
the cluster resumed by itself, with equal logs and every receipt. `gap` and `logs-differ` meant only that the final reads had timed out. **The product did nothing wrong.**

**The fix.** One scan serves all the dials that wait, and a dial that was given up costs no scan (`blackbox/diallers.go`). No limit, load or seed changed.

| After 2,000 abandoned dials, on one core | Time for 56 live dials |
|---|---|
| Before | 19.2 s |
| Before, with no abandoned dials | 0.18 s |
| After | 0.08 s |

`TestABacklogOfDialsCostsOneScan` counts the scans, so it needs no clock. With only this fix, the same command passed on two cores of a busy machine: 66 episodes, 265 faults and 152,534 writes.

**Also considered:** a source address for each replica, which would need no scan. But the server has no setting for one, and the checker must test the server as it ships.
