# The last promise check and outside check for version 6

**Status: current.**

Neither check ran whole, for lack of time. Both ran with new seeds (the usual ones plus 4,800), on a machine of 32 cores that other tests shared, at load averages of 100 to 380.
No run lost an acknowledged write, changed the order, or ran an id twice. [Each promise has a verdict.](verdict-on-each-promise-of-e27a0155.md)

## The promise check

108 of its 225 runs ended: 22 on 0465f522, and 86 on 51e1e925, which has the final product. 105 passed, and three broke a promise of time.

| Run | What broke | Cause |
|---|---|---|
| `promises/long-overload`, 3 replicas | No write for 11.8 s. | A follower was killed 14 s after a pause, on full links. That fits [an open bug](../bugs/stall-follower-of-three-lags-after-a-pause.md), but was not traced further. |
| `rolling-upgrade` | No write for over 10 s. | It got 2.3 of its 10 cores, and carried 46,000 of 120,000 transfers a second before any fault. With 7.9 cores it passed. |
| `rolling-wipe` | No write for 5 s, while status said "available". | It got 2.5 of its 10 cores, and carried 55,000 a second before any fault. With 6.7 cores it passed. |

The runs that did not end include all the planted faults, and the scenarios of overload, failover, bad disks, bad memory, floods and grey primaries. So the untraced runs of [the check before](whole-promise-check-of-175f6a93.md) were not repeated.

## The outside check

Four of its ten runs were made, on 51e1e925, each with `-every`. The six plain seeds were not run. **All four failed,** on rules of time and availability, with 1.43 million acknowledged writes.

| Flags | Rules that failed |
|---|---|
| `-seed 4807 -retain 30s -earlier` e27a0155 | `replaced-awaited`, `time` |
| `-seed 4808 -retain 30s -archive -earlier` e27a0155 | `served`, `status`, `time` |
| `-seed 4809 -archive` | `replaced-awaited` |
| `-seed 4810 -retain 30s -dated-ids` | `replaced-awaited`, `served` |

| Rule | What happened | Cause |
|---|---|---|
| `replaced-awaited` | A cold start waited for an operator. | [An open bug.](../bugs/stall-snapshot-from-before-a-wipe.md) |
| `status` | Status said "available" for about 5 s in which the load committed nothing. | The logs show that space had just returned, and that for 8 s the cluster refused only ids that are not UUIDv7, as documented. That run had no `-dated-ids`. The rule does not know that state. |
| `served` | Calls still failed 5 s after links became thin, in `thin-to-two` and `thin-tangle`. | Not traced. The load average was 190 to 250. |
| `time` | 19 records broke the rule. Those printed were dated 119 to 172 ms before they were sent. | Not traced. The load average was 160 to 210. |

## Speed

`capacity` ran three times for each of e27a0155 and 760c615b, alternately, on an idle machine, as in [the comparison before](../cost-of-the-fixes-after-e27a0155.md). Only its summary was kept, which has no rate. All six runs passed.

| | e27a0155 | 760c615b |
|---|---|---|
| Million writes acknowledged in the climb | 18.2, 19.7, 19.6 | 17.5, 18.3, 20.1 |
| Longest gap, ms | 59; 1,889; 1,559 | 304, 112, 121 |

The new median is 7% lower, and within the old range.
