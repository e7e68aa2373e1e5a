# A review of the tests that changed with the later fixes

**Status: current.**

This page lists the existing tests, scripts, scenarios and mutants that changed after commit d22cf1e. Each verdict is from an independent review, and most are from reading.
A test that only lost its mark as expected to fail, or only gained cases, is left out. **Looser** means that the test now accepts something that it once refused.

| Test | Change | Verdict |
|---|---|---|
| `lab/retry_storm_test.go`, `retry-storm-half.toml` | Deleted, since throughput in real time would fail now and then | **Looser.** Accepted: the full scenario and tests on a simulated clock replace them. CI does not measure the Go client's goodput. |
| `TestManyClientsTakeTurnsToDial` | Still not restored | Accepted: it tested a mechanism that is gone. |
| First half of `…DialOnceEach` | Still not restored | **Looser:** 1,000 dials against 100, without a limiter. Its last check is restored. |
| `TestAReplicaStopsBeforeARollCallWithoutItReplacesItsLastWrite` (marked) | Replaced: the write is kept in a file, and the replica does not stop | **Looser** in form, and only for a later era. Accepted. |
| `TestADistantReplicaRegainsItsVote` | At twice the capacity on thin links, the third replica may lag | **Looser.** Accepted: the old assertion held by timing. The returning replica is checked more strictly. |
| `TestSlowSpares…` | Asks status 50 times, and not once; some points are marked | Stricter, but **a marked point is not checked.** The points with a link at 10%, with five and with seven replicas, were regressions. The first is fixed and checked again, and the second is [still marked](../bugs/known-slow-spares-swing-and-stop-counting.md). |
| `TestAnOverloadedPrimaryStays…` | 40 trials a minute, and not 22 | **Looser.** Accepted: that is two candidates' pauses, and another test bounds a failed trial's bytes. |
| The new test of a grey primary in a bare quorum | Its bound went from 15 to 20 s after it failed | **Looser.** Accepted, since no promise applies there. |
| `TestThePrimarySpacesEntriesUnderLoad` | 10 ms, and not 6 | **Looser,** by the 4 ms round trip that confirms a receipt. Accepted as that fix's cost. |
| Scripts `corrupt-again-with-one-peer`, `expired-too-soon`, `standby-has-no-say` | One write each ends as unknown | **Looser** in availability, for the same cost. Accepted: no second member can confirm that write. |
| `TestAFullBatchOfOldRetries…` (was marked) | The client may send again within 4 s | **Looser** in that, and stricter in that no attempt may outlive its deadline. Accepted. |
| `hostile/full-disks` | Small disks again, but enlarged for the last phase | Stricter than at d22cf1e, and **looser** than its first form. Accepted. |
| `TestAReplicaThatFreezesInTheMiddleOfAResponseIsLeft` (new since d22cf1e) | A look-up that trickles, in place of a read of the log; 1.1 s, and not 1 s | **Looser** by 0.1 s, and it no longer covers `Tail`. Accepted, narrowly: it is another workload. |
| The outside checker's rules `time` and `retention` | They allow for recorded steps of the clock | Unchanged without a step. After one, `retention` dates an entry by its first attempt, which is **looser**. Accepted. |
| `planted/bookmark-forgets-ids` | Also takes out the wait for a second replica's hash | It plants two faults now, since that wait stops the first. It shows that the checker sees a second receipt. Accepted. |
| `removed-while-down.txtar` | More cases; a timeout of 120 s, and not 15 | Stricter. The timeout only guards against a hang. |
| `unreadable-sectors` | Waited longer | Was looser; **restored**. |
| `TestAnInstallRefusesToReplaceHistoryThatThePeerHasExpired` (marked) | Replaced by a test of a whole cluster | As strict; the remainder is marked. |
| `endtoend/fork_test.go` | The lost branch has a resume of its own | As strict. |
| `TestReplayDoesNotAskTheDiskAboutItself` | Does not count the reads at the start | The same limit on replay. Accepted. |
| Traces and scripts with roll calls; `sim/trace.go` | View numbers of a later era | No outcome changed. |
| Traces `16-slow-links`, `35-lagging-replicas` | More probe lines | As strict. |
| Scripts `moving-target`, `three-torn-tails`, `lost-forwards` | Recorded again | As strict: other positions, and another replica with the longest log. |
| Script `caller-copies-in-vain` | `patient`, and it also holds back `HashRequest` | As strict: it still catches its mutant. |
| Scripts, traces, txtars, the server's test of membership, the lab and the outside checker | Given `--allow-old-disks`, and cluster version 2 | As strict. The seeds had stopped running at version 1; a quarter do so again. |
| The test of seed 5691 | Became scripts | As strict, and CI no longer excuses that seed. |
| The marked test of old disks | Lost the fixed case, and gained open ones | Sound. |
| The simulator's `greyDelay` | Follows the election timeout | Accepted: it is the same in the seeds. |
| Gateway tests that answer a pilot; the monitor's encoding test; the surge test; `sim/spare.go`; `salvage.txtar` | Follow the fixes | As strict, or stricter. |
| The harnesses of `replica`, `client` and `apitest`; `overfill`, `runOnSlowDisk`, the test of a late pipelined call | More faults, shared helpers | The same assertions. |
| Mutants that follow a changed line, such as `compaction-outlives-its-input`, `grey-primary-stays`, `diverged-replica-answers`, `read-spans-a-repair`, `returning-replica-gets-no-time` | New patch text | The same bugs, by reading. |
| `grey-primary` with five replicas | Now a quick case of the promise check | Stricter. Nobody had seen it pass there. |
| `overload-then-failure`, `retry-storm`, `noisy-neighbour`; the grey sweep | No longer excused; two more targets; 30 s, and not 7 | Stricter. |
| The simulator's oracle, `outage.go`, `progress.go`, `flipInMachine`, `TestAWrongComputationGivesNoWrongReceipt` | Fewer excuses | Stricter. |
| The three tests of floods | Judge a flood from its first moment | Stricter. |
| `TestAFullReplicaCatchesUp…`, the standby's test, `resume_test.go`, `salvage-firewall.txtar`, `old-disks.txtar`, `changes-that-old-disks-miss`, the test of upgraded disks, the WAL's model test | More cases and checks | Stricter. |
| `TestALostBranchDoesNotDisplace…`, `TestAReplicaStopsOnlyForACommittedFork`, `TestSeeds` | Demand more | Stricter. |
| `TestManyClientsSettle…`, `TestOtherClientsFailedDials…` | 10 dials, and not 200; 2 s, and not 11 | Stricter. |

The new scenario `reconnect-storm` uses no emulated links. It missed its target in two of three runs, on a heavily loaded machine.

## Fixes made in review

A further review attacked the fixes made in review.

- **Eras held.** 24 runs of three rounds each had a resume, a wiped or restored disk, partitions, restarts and wrong clocks, within the fault budget. In 16 more, two running voters of a longer, lost branch
  returned while the primary failed. None lost a write or stalled. The two rules that resist a second cluster need a contradiction, which one log cannot give.
- **Both suspects were real.** [An era of another log](../bugs/stall-era-of-another-log-blocks-catching-up.md) could stall an election, and is fixed. [An undone resume](../bugs/storage-undone-resume-excludes-a-sound-replica.md) is open.
- **By reading only,** nothing was found in the polls that keep a seat, a handover's wait, the Go client's bounds, or the forecast of a full disk.
- **Four remainders got a marked test:** [a lost removal](../bugs/operator-lost-removal-stops-a-sound-replica.md), [a storm of old retries](../bugs/client-old-retries-crowd-out-some-new-transfers.md),
  [`salvage` behind a firewall](../bugs/operator-salvage-takes-a-firewall-for-a-stopped-replica.md), and [`init` beside unknown survivors](../bugs/operator-init-founds-over-history.md).
- **A flood from a client's own address** can break that client's new connections. It breaks no promise: connections that have authenticated are served, and
  [the page on ports](../../docs/deploying.md#hostile-connections) excluded it before these fixes began.
