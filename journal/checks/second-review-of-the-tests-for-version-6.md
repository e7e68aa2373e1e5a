# A second review of the tests that changed with cluster version 6

**Status: current.**

An independent review read every change to an existing test, script, trace, scenario, checker or mutant from ac8362ae to 53af1bfe, and the changes to the manual.
It also read six changes that came after [the first review](review-of-the-tests-for-version-6.md). It did not judge new test files.

## Weaker, and mended or marked

| Check | What had begun to pass | Now |
|---|---|---|
| The simulator's model of the settings | A change of settings that erases what the log knows of its archives | The signatures must stay, and what is verified must not shrink. |
| The statement after pruned history | The refusal after an earlier release's pruning | That case is [marked](../bugs/archive-statement-just-after-pruned-history-is-expired.md). |
| Two tests of revocations in `internal/server/pki` | A forged list that wins with a party which has no open connection. It can also make that party refuse the sound replicas. | The old cases fail, and are [marked](../bugs/ports-revocation-needs-a-witness.md). |
| The restore's property test at version 5 | Any limits, if the plan called them unknown | It may do so only up to the log's first snapshot. |
| The same | An unused id that the restored log calls expired | The test without both allowances is [marked](../bugs/archive-of-version-5-lacks-changes-between-snapshots.md). The third allowance, for settings in an outage, had a marked test already. |
| `ForkedAt` in the test of `migrate` | Any time after the last record | It must also be before the new log's own entry. |
| A follower's read through an expired position | An error with any oldest position | The position is compared again. |

One change is still too generous. The simulator's watchdog now counts a stuttering process's pauses toward its 3 s. A server's watchdog counts thirty of its own checks, and makes only one after each pause.
So `TestAFollowerThatFinishesNoTurnLosesItsClients` does not show that a real follower loses its clients in time. That is by reading, and was not run.

## What the first review had left

| Check | Now |
|---|---|
| The outside checker's final reads with an archive | They have one limit: 30 s, or 1 ms a record if that is more. |
| `scenarios/payments.toml` | Commits must resume within 7 s of the primary's death, as before. A small run gets 6 s, since no promise gives the 2 s that it had. |
| `reseated-unawares-then-stalled` | In place of awaiting readiness, it allows only the time for frames and writes that are under way. With no time at all, the write is still refused. |
| `books` | The lab and the outside checker give the version. Only positions during a finalising, `blackbox watch` and `bench` accept either version's results. |
| The rule `served` | It had excused `NOT_READY` at all replicas but one, every call with a deadline, and all reads. It now covers balances and deadlines from one second. `NOT_READY` is excused only after a flood, for [an open bug](../bugs/stall-replica-refuses-clients-for-seconds-after-a-surge.md). |
| The rule `revoked` | A tail that was open must end, and get no later write. An answer that something has expired counts as a read. |
| The rule `time` | A record without a receipt had no upper bound. It must now be dated before a client knew of its position. |

No check yet sees an expiry out of turn in a log's last entry, and `revoked` tries no replica's certificate.

## Four judgements

- **Deleting `TestLowerRetentionAloneFreesASmallDisk` is right.** Nothing promises that 82 MB of state fit in 80 MB. The new test compares with a blank replica, and fails if that comparison is empty. It runs only in the simulator.
- **Moving the mark of the full replica is right.** The old test passes unchanged, and the bug stays open with a harder case.
- **The margin of 1 MiB hid a failure.** The test passes with 128 and 256 KiB too. But with 128 KiB and a disk of 17 MiB, the replica stops for lack of space. That is now [an open bug](../bugs/storage-catching-up-can-overrun-the-space-margin.md).
- **`checkArchive` rightly demands no expiry in an outage.** The manual of e27a0155 already said so, and the test requires that some archived history is still retained. No end-to-end test now covers an outage at version 5.

## Right corrections

- The scripts and traces of membership cut their links after the heartbeat. `isolating=` fails if the change is never appended. Each changed script still kills a mutant that it killed before, and four changed mutants are caught. Two mutants of removals changed later, and were not run.
- `signatures/` holds only names, and no restore may need them. `archive verify` does not notice their loss, and no pruning removes them.
- The test of a version 5 predecessor runs an audit first. Before that audit, deleting the predecessor was the documented way to drop it.
- The test of 1,024 missed cold starts had seated the absent replica in each. What remains of that bug is marked.
- The test of seed 8816 is gone with that seed's exemption. The seed passes.
- A refused batch takes one more request, `archive repair` exits with 2, and an empty `--legs` has another error. Each is still compared exactly.
- The test of the scrubber's marker calls the repair directly, and a new simulator test covers its scheduling.

The other changes add cases, remove marks, or follow moved code.

## Limits in the manual

- A resolve can now be refused while clocks disagree, although the guarantees say that no disagreement stops a commit. That is now [an open bug](../bugs/stall-one-wrong-clock-refuses-a-resolve.md).
  [The fix that brought it](../bugs/core-slow-clock-posts-an-expired-hold.md) names three ways in which a post can still be late, and none has a test.
- A rollback must now delete the default watermarks, and overload leaves 51 to 76% of capacity. Both are open bugs with marked tests.
- `verify` takes a hole in the last write for a power cut, as a start does. That follows from a fix.
