# A review of the tests that changed with flow control, the 2 TB work and membership

**Status: current.**

An independent review read the changes to existing tests from a2aae4d to 452c826, and to new tests after they had landed. It asked of each whether the test is still as strict.
Where that was cheap, it put the old test back and ran it. It ran no lab scenario, and no sweep of seeds.

No check of safety (P1 to P4) was weakened beyond a limit that [the guarantees](../../docs/guarantees.md) state. Several checks of progress and speed were.

## Weaker, and the stricter test fails or could not be judged

| Test | Verdict |
|---|---|
| The seeds' check of "k more may fail" | **It hides a fault.** After seeds 330, 478 and 2954 stopped writes for over 5 s, it left out links under 64 KB/s, and any thin link to a voter that may have to pull. The fault was not fixed. Those seeds now draw other schedules, so no test reproduces it. The guarantees state the limit. |
| `TestSlowSpares…`, default points | **They were chosen to pass.** Seven replicas with disks at 35% were taken out, and still fail: commits range from 29 to 38%. The pace also undershoots at first, to 4 or 5% with processors at 35%, and the test looks only at the last eight seconds. Both are now in the page on flow control. |
| The grey sweep | Sixteen of 900 points fail, and run only with `-grey-sweep`. The guarantees said "a few seconds longer", but two points never recovered within the test. They now say that no bound is known. |
| Floods in the simulator | They skip the first 2.5 s, or 3.5 s for fairness. With 1.5 s less, a modest certificate has 1,196 operations refused, and the Go client's goodput is 79%. The limit is now stated beside properties 3 and 5. |
| `TestManyClientsDialOnceEach`, `TestManyClientsTakeTurnsToDial` | Deleted with the state that a process's clients shared. **Behaviour is worse:** 500 clients dial a dead replica 10,447 times in 5 s, where the test allowed 250. The page on the API now gives that rate. |
| `TestManyClientsSettle…` | It allows 200 dials, from 10, for the same reason. There are 127, so 100 clients each try another replica about once. |
| `TestOldRetriesDoNotHoldUp…`, and the tests of partial refusal | Deleted with partial refusal. The new test protects only *other* certificates. Property 5 now says that a batch is refused whole. |
| `TestBehindALastingBacklog…` | Deleted with the client's backlog estimate. The first refusal takes about 25 ms, where it allowed 10. No promise depends on that. |
| The test of equal shares | 5aaa6c4 changed its input to avoid a new allowance: a tenant may hold three quarters as much as the largest. Shares are therefore max-min fair only once a queue has drained. |
| `TestRetransmissionsAreNotTakenForAQueue` | At 1% loss, a copy causes a queue of 2.7 ms at a round trip of 20 ms, and 28 ms at 80 ms. The page on rebuilds said that loss costs next to nothing, and now gives these figures. |
| The liveness phase with a sound quorum | It stopped reordering frames after seed 3 failed. TCP keeps order, so that is a fair reading of "sound", but the failure was avoided and not fixed. Seed 3 now draws another schedule. |
| The liveness phase with a bare quorum | Unchanged, with reordering, but it runs in half as many seeds. The new phase takes the others, and does not imply it. |
| `TestRebuildFromBothEndsLeavesFewRuns` | It now settles the index first, and allows 40 checks for each id, from 20. There are 75 runs before that, and 36 after. This costs processor time and no correctness. |
| Donors' shares | The near donor supplies half of a copy, from 85 to 90%, and a busy donor up to 60%, from 30 to 45%. That follows from [fixed weights](../fixed-donor-weights.md), and the first bound is now two-sided. More of a copy crosses between sites. |
| The catch-up throttle and the old bound on lag | Tests of credit replace them. Nothing replaces "three minutes in any half hour", and two tests of far too slow followers now set `max_follower_lag` to 0. That is the documented trade-off. |

## Restored

| Test | Now |
|---|---|
| `TestSlowSpares…` | Five replicas with processors at 35%, and with links at 25%, run by default again. The first stopped writes for 4.35 s, of the 5 s allowed, and for 3.4 s after 8ae12ee. |
| `TestSparesThatReturnFarBehind…` | It demands two spares again. |
| `TestOnlyADisk…` | Only the follower with a late stream may be degraded by its link. That follower does lag, so property 2 demands it. |
| `TestACallThatWouldSpendItsTimeInABacklogIsRefused` | It was deleted, but passes unchanged. |
| `TestRetentionBoundsEverything` | It allows 24 runs. It had gone from 20 to 288, and there are at most 22. |
| `TestRetransmissionsAreNotTakenForAQueue` | It demands 88% of the link at every point, and a queue of at most 2 ms at 0.1% loss. |

## As strict, or changed for a good reason

| Change | Verdict |
|---|---|
| `overload-then-failure`, `slow-pair-then-failure` | Their files, profiles, seeds and limit of 10 s are unchanged. They are no longer excused as open. |
| `--small` runs have 10 s for "k more may fail" | The rule is new, and full runs have 5 s. So a small run is no evidence for that promise. |
| `retry-storm` | A slowest write of 5 s became a p99 of 1 s, and it gained a target for draining. Stricter for most writes, and silent about the slowest. |
| The `straggler` fault | It saturates execution, which credit needs before it helps, and lasts longer. The seeds must still reach that help. |
| The oracle of dates | It allows for the measured delay of grey faults, and only for dates that are behind. The promise includes the network's delay. |
| `replaced-proposals`, `old-retry` | Their monitor has the real time scale. The first still catches its mutant. In the second, the quicker monitor has the last batch of one step refused. |
| `all-stuck`, `unfit-for-its-seat`, and the other scripts and traces | Another equally fit replica leads, or views have other numbers. The conditions are unchanged. |
| `unreadable-sectors` | It waits half a tick after a new voter's seat commits. Without that the read is refused, which is safe. |
| The parity sweep | It covers every block but the first, which another test covers. A new test has four bad blocks. Only `-short` takes a stride. |
| The state machine's model ignores `IndexBacklog` | That is local progress, like `FlushDue`, and not replicated state. |
| An image from before a growth is restored as a wipe | Narrower, but the specification shows that such an image can lose a write. The guarantees say so, and the script `growth-and-images` tests it. |
| The oracle, the fault budget and the checker count members | The same for a fixed membership. A change needs both quorums, and the checker has new cases that must fail. |
| `members-retire-on-copy` must fail; c2947c1 | Stricter. |
| 04313cf, no bit is flipped twice | The guarantees assume that no two replicas go wrong in exactly the same way. |
| 2109981, "down" from the cut of power | The checker had demanded progress from machines whose links were already cut. P4 now applies from earlier. |
| The lab pins `index_memory`, and samples directories less often | 1.5 GiB is the old default. A directory is skipped for 50 times as long as its last scan took, so a short peak on a disk with many files may be missed. |
| The cluster's size in the handshake; the API's meter and system calls; shared filters | Deleted with their mechanisms. |
