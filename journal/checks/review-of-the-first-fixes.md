# A review of the tests that changed with the first fixes

**Status: current.**

A fault test that is wrong may be replaced only by one that is as strict, and someone else must check the replacement. This page lists each existing test that the fixes after bb8dd17 changed,
with the verdict of an independent review. Tests that only gained cases are left out. A verdict comes from reading, unless it says what was run.

**The result.** Three changes had loosened a test further than they needed to, and were tightened. The rows marked **looser** remain so, each for the reason given.

In the column "By", *area* is the review that attacked that area's fixes, and *last* is a last review, which read the changes to existing tests in all areas.

## Tightened again

| Test | What was wrong | By |
|---|---|---|
| The simulator's clients | They named a horizon that no stock client can get, which hid [a real bug](../bugs/client-new-writes-refused-as-stale.md). They send what they sent before. The oracle is now stricter than at bb8dd17, where it excused every such write; the last review checked that version. | area, last |
| The lab's `checkAvailability` | [Its excuse](../bugs/stall-checker-blames-status-after-the-load-has-ended.md) for the end of the load also covered a cluster that went on refusing writes. It now needs the clients to have stopped sending. A new case failed before. | last |
| `TestAClusterWorksWithTheSmallestAcceptedSettings` | It resent a write after `ErrStale` in every case, and now does only where history expires. There it is still **looser**, and now also repeats a call whose outcome `ErrStale` left unknown. At bb8dd17 no call failed, but only because the client resent unsafely. Forty openings must still succeed, and any other error fails the test. That is a cost of [the fix of the late retry](../bugs/client-retry-inside-window-pays-twice.md). | last |

## Checkers and scenarios

| Test | Change | Verdict | By |
|---|---|---|---|
| The lab's checker, and the promise check's black box | A retry inside the window explains no second execution. A second receipt, a short page and a panic are violations. | Stricter | area, last |
| The lab's rule on receipts' dates | It allows for [a recorded step](../bugs/check-blames-receipts-for-a-step-of-its-own-clock.md) of the machine's clock. | As strict in a run with no step. After a step, the rule is wider by that step for the rest of the run. | last |
| `grey-primary`, `hostile/bad-sectors` | They wait for all replicas, and not for five. | The same with five replicas, and able to end with three or seven | area, last |
| `hostile/full-disks` | It waits until refusals last, and cuts the power only during them. | Stricter. Its targets are unchanged. Its small disk, which was enlarged before bb8dd17, has not been restored to 55 MB. | area, last |
| `membership` | Two demotions give `--allow-old-disks`. | As strict: the faults are the same. | area, last |
| `planted/bookmark-forgets-ids` | It has a scenario of its own. | As strict. `hostile/blackouts` still runs on the real build. | last |
| The promise check's table and `TestEveryCaseCanBeRun` | An open case or an exit breaks a promise. | Stricter | last |
| `TestEveryRuleHasAPromiseAndEveryPromiseAQuickTest` | It exempts `stays-up`. | As strict: every run tests that new promise. | last |
| The outside checker's `cold-start` | It reports [a silent standby](../bugs/protocol-silent-standbys-block-a-short-cold-start.md) as `standby-awaited`, and then starts the standbys. | As strict: the limit is the same, and the run still fails. | last |
| The outside checker's proxy | It closes its ports during a salvage. | As strict: it had posed as replicas that were dead. | last |
| The outside checker's `member` commands | They give `--allow-old-disks` with `cold_start_wait`. | As strict: the episodes could not be played otherwise. | last |

## The simulator and the specification

| Test | Change | Verdict | By |
|---|---|---|---|
| `old-retry` | It expects a refusal where it expected a second payment. | Sound: it had asserted the bug. | area, last |
| `standby-outdoes-the-members` | It expects the restart. | Stricter | area, last |
| `late-holders`, `change-needs-voters`, trace 16 | A new message is held, an override is given, a probe is printed. | As strict | area, last |
| `overtaken-candidate` | Its `never` is not traced. | The condition is checked as before, but the trace no longer pins who leads meanwhile. | area, last |
| `checkOverlap` in the oracle | A replaced disk counts as blank, if a majority really holds the entry. | **Looser** by that one case, as is the specification's rule. It compares whole disk ids, which is a little wider than the rule. The check for lost writes is unchanged, and its author saw three mutants of the rule still caught. | last |
| `strandedAsStandby` in `outage.go` | It excuses [a bug](../bugs/stall-standby-cut-from-the-primary-gets-no-seat.md), in a phase that bb8dd17 lacked. | **Looser** than that phase first was, and wider than the bug: any lasting fault of the primary excuses a standby, and not only a cut between the two. It excuses no member and no write. It has since been deleted, with the bug. | last |
| `half-vacated` | Only its comment changed. | It still expects [the stall](../bugs/known-half-vacated-seat-stalls-three-voters.md). A marked test has the promise. | area |
| `roll-call-overlap`, `stale-roll-call-answers`, traces 07, 08, 26, 30 and 35 | Heartbeats pass a hold, another replica wins an election, and a seat is vacated 40 to 50 ms later. | As strict: they follow a new rule. Their author saw both scripts catch their mutants. | last |
| The oracle and `LogEnd` | It records copied entries. | It had skipped the check of seated builds, which was added. | area |
| `--known-stall 5691` in `.ci/run` | That seed may stall, because of [an open bug](../bugs/protocol-repeated-founding-looks-replaced.md). | **Looser** for one seed, which has a marked test. Any other violation still fails. But any stall of that seed is excused, whatever its cause, and the checks after the stall do not run. | last |
| `TestSeeds` | It demands every listed path after 1,800 seeds, and not 600. | The list is the same, and 1,200 more seeds must keep every promise. The demand itself is easier to meet: a path could become three times rarer unnoticed. It is a check of coverage, and not of a promise. | last |
| `TestAQuorumThatHasRecoveredIsFoundInTime` | It mends seven quorums in turn, the old one among them. | Stricter | last |
| The budget of faults, and old images | Scripts count only members. Seeds restore images from before a growth. | Stricter: more faults are allowed. | area, last |
| `heal.go`, `memory.go`, the grey primary's phase | More is required, and less is excused. | Stricter | area, last |
| `spare.go` | It draws thinner links, and its wait is a function. | Stricter. An answer after the limit still fails. Thin outbound links, dropped before bb8dd17, are still not in the seeds. | area, last |
| The operator in the seeds | It gives the override for an addition. | As strict | area, last |
| `lanes.go`, `twinSlot`, `oldImage`, `oldMachine` | They know a new lock, and no longer panic after a removal. | Equivalent | area, last |
| `flipInMachine`, memfault's `money` and `terms` | They keep the new check words right. | As strict: only peers can find these faults, as before. | area, last |
| The run `members-retire-alone` | It is expected to hold, where it failed. | **Looser**: no run now shows that this rule is needed. The cause is presumed, and was not traced. | area, last |
| The mutant `roll-call-skips-its-own-roster` | It is removed. | Equivalent under the new rule on real holders, by argument. | area, last |
| Some twenty mutants | Their patches follow moved lines. | The same bugs. `slowest-voter-sets-the-pace` and two `roll-call-…-old-build` mutants are now caught by narrower tests. | area, last |

## Other tests

| Test | Change | Verdict | By |
|---|---|---|---|
| `TestAnExpiredHorizonIsRenewed…`, `TestAQuietClientLearns…`, `TestAClientThatWaited…` | They no longer require a resend under a later horizon. | Sound: they had asserted the bug. | area |
| `coldstart.txtar` | The shared position may be 2 or 3. | Acceptable: `internal/archive/salvage` pins it exactly, and is stricter. | area, last |
| `TestAnInitThatMayStillFinish…` | It follows the new search for a replica. | As strict: it fails with the fix undone. | area |
| `exit_test.go` | It interrupts only after the change has been accepted. | As strict | last |
| `TestDiskOfAnotherLogIsRefused` | It skips the new question to the peers. | As strict: it still tests the late exit. | last |
| `wrong_directory_test.go`, `new-authority.txtar` | They compare every file, and sign more. | Stricter | last |
| `TestACorruptSettingsVersionDoesNotPinOldRevocations` | It corrupts the published settings too. | As strict: it fails with the old bug put back. | last |
| `TestABlankReplicaTakesNoOrders`, the harness of `h2` | A valid rate, and a time limit. | As strict | area, last |
| `TestReplayDoesNotAskTheDiskAboutItself` | It expects the index to be cut at a restart. | Sound: it had asserted the bug. | area, last |
| `TestABookmarkOfCorruptSettingsIsPassedOver` | It keeps the check word right. | As strict | area, last |
| `TestAReplicaStopsOnlyForACommittedFork` | Only a primary's lasting word stops a replica. | Sound: it follows a new rule, and has more cases. Another review saw it catch 9 of 12 mutations of `vsr/fork.go`. | last |
| `TestALateGatewayServesAgainOnlyAfterATimelyTrial` | It keeps a load running. | Sound: its assertions are the same. | area, last |
| `TestOneLatePollDoesNotUnseatAVoter` | It is now one of four cases. | Stricter | last |
| `TestSteadyWritesCostTwoCalls…` | A file's first write may make three more calls. | **Looser** by exactly [the recorded cost of a fix](../bugs/operator-salvage-misses-the-newest-log-file.md). | last |
| `TestPages` | It awaits the tutorial's line of status. | **Looser** in time only: status counts no spare until the links are tested. | last |
| The test of the journal's index | It skips `journal/bugs`. | As strict: that index has a test of its own. | last |

## What has no verdict

- The last review's own two changes, to `checkAvailability` and to the test of the smallest settings. Each only removes an excuse.
- The changes to the model in `spec/ledgerlog.m` were not reviewed as tests, and neither were the outside checker's new episodes.
- The new mutants and new tests were checked only by the reviews of their areas, and those that came after these reviews by nobody.
- The reviews ran few of the changed scenarios and mutants.

## Fixes made in review

**Asking the peers before a start** ([the bug](../bugs/operator-wrong-directory-is-changed.md)) held on three real processes. A start took about 0.1 s beside running, blank or foreign peers, and 1.1 s beside frozen ones.
It was refused only beside a quorum of another log's voters, also after a salvage. Fifteen refusals in a row did not disturb the cluster.
By reading, the check goes by the last membership that the disk knows to be committed, so a quorum of former members that run another log could refuse a sound directory.

**The test of peer ports in `salvage`** ([the bug](../bugs/operator-salvage-takes-a-firewall-for-a-stopped-replica.md)) was only read. It takes a connection that is closed at once for a refusal.
A running replica does that too when a flood fills its peer port. It then passes for stopped, but only if its client port rejects connections as well and no replica that answers hears it.

The last review also read `Machine.RenewHorizon`, and found no way for it to let a payment run twice.
