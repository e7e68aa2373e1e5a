# The outside checker and the original reproductions, after the last fixes

**Status: superseded.** The code has changed since, and [later checks](../README.md#checks-of-the-promises) followed.

An independent check ran these at 465236df. Its author wrote none of the code. The machine was starved: its load average was about 170 to 290 for most of the time, on 32 processors.

**The result.** Only `images-before-shrink`, which aims at [an open fork](../bugs/protocol-a-quorum-of-old-disks-forks.md), lost a promised write or gave a wrong answer.
The check found two new faults of availability: [a stall after that fork](#a-stall-after-the-fork), and [a stuttering primary that stays](#a-stuttering-primary).

## The outside checker

Each row is one run of [the checker](../../blackbox/README.md). The first four used `-every`, and together played every episode but `images-before-shrink`. Porcupine left five of their 15,852 groups undecided.

| Seed | Standbys | `cold_start_wait` | Episodes | Faults | Writes acknowledged | Reads | Rules that failed |
|---|---|---|---|---|---|---|---|
| 9700 | 2 | no | 67 | 265 | 123,908 | 78,414 | None |
| 9701, upgraded from bb8dd17 | 0 | yes | 68 | 348 | 245,189 | 146,236 | None |
| 9702 | 1 | no | 66 | 269 | 188,985 | 112,694 | None |
| 9707 | 2 | yes | 67 | 291 | 149,485 | 94,035 | None |
| 9709, by the checker as it was before any fix, with `LEDGERLOG_ALLOW_OLD_DISKS=1` | 2 | no | 28 | 126 | 44,794 | 28,570 | `served`, once, in `stutter` |
| 9110, only `images-before-shrink` | 0 | yes | 1 | 6 | 3,269 | 1,609 | `lost-write`, 255 times, `liveness`, and eight more rules |

The fork breaks B1, B2, B3, W1, W2, W3, R5 and R7 of [the promises](list-of-promises.md), as before. Seed 9707 did not show [the bug of the silent standbys](../bugs/protocol-silent-standbys-block-a-short-cold-start.md), which is still open.

### A stall after the fork

When the two sides of seed 9110 met, all five replicas stalled until the run ended (B6). So `gap` and `logs-differ` failed too, since no final log could be read.
The real cluster had never stopped, had committed more, and won the election. A second later the second cluster's voters gave up their seats and objected, and the real primary resigned. No replica set its data aside.

This is a side effect of 9183c3f8, which [keeps a real cluster from giving way](../bugs/storage-second-cluster-outranks-the-real-one.md). The seed stalled in four of four runs at 465236df, in three of three at 9183c3f8, and in none of four at its parent.
It stalled once more at 77925d9a. [The runbook](../../docs/runbooks.md#a-replica-has-set-its-data-aside) has steps for such a stall, which this check did not follow. [The stall is open](../bugs/stall-second-cluster-halts-the-real-one.md).

### A stuttering primary

In seed 9709 the primary was stopped for 402 ms and ran for 39 ms, again and again. It stayed primary for all 7 s, and writes fell from about 340 a second to 50 or fewer (A4).
After the fifth second, 17 of 64 writes got no receipt within the checker's limit of one second. Three more were refused as `STALE`, as this checker's streams are throughout a run in which history expires.

To see whether that is new, `blackbox/run -seed 9709 -only stutter` was run twice, each time beside a build of 5bd3f7e1.

| Build | Episodes in which the primary stuttered | Of those, followed by another primary | `served` failed |
|---|---|---|---|
| 465236df | 12, and 13 | 4, and 10 | Once, in the first run |
| 5bd3f7e1 | 12, and 13 | 10, and 10 | Never |

Both builds sometimes keep such a primary, and these runs are too few to show a difference. The simulator later [found the cause](../bugs/stall-stuttering-primary-is-replaced-late.md).

## The original reproductions

All 111 reproductions of [the bugs of bb8dd17](../bugs/README.md) were run, with `LEDGERLOG_ALLOW_OLD_DISKS=1`. In 102 the bug does not show. None of the other nine is a regression.
A reproduction that passes does not close what remains of a bug that is only partly fixed.

| Reproduction | Why it did not pass | Outcome of a corrected run |
|---|---|---|
| `operator-init-founds-over-history`, `client-salvage-overstates-shared-position` | `salvage` now needs `--without`. | Both pass with that flag. |
| `operator-finalize-succeeds-without-finalising` | It builds a release with version 2, and a cluster now starts at 3. | It passes with version 4. |
| `known-reordered-forwards-are-dropped` | Its patch to the simulator is already applied. | It passes without the patch. |
| `client-sticks-behind-a-load-balancer` | The project now has a test of the same name. | It passes in that test's place. |
| `stall-go-clients-turn-overload-into-a-dial-storm` | It drained 1,874 writes a second, and needs 5,408. It runs in real time, but was given a low priority, and the link emulator added 95 ms at p99. | At normal priority and a lower load, the emulator added 3 ms. It drained 9,229, and needed 7,118. |
| `operator-runbook-steps-fail-as-written` | Two of its three parts follow the steps that [the runbooks have replaced](../bugs/operator-runbook-steps-fail-as-written.md). | Not run. |
| `known-half-vacated-seat-stalls-three-voters` | [The bug is open](../bugs/known-half-vacated-seat-stalls-three-voters.md). | |
| `known-slow-spares-swing-and-stop-counting` | One of its four cases [is open](../bugs/known-slow-spares-swing-and-stop-counting.md): seven replicas, with processors at 10%. | |

## Failures that were seen once, and not traced

None lost a write or gave a wrong answer. Each real-time run was on a starved machine, and none has a test of its own.

| Where | What failed |
|---|---|
| `lagging-spare` | A gap of 6.6 s, against a target of 5 s. It came beside a write of 1.2 s on a slowed disk. |
| `hostile/full-disks` | One run missed the target "reads go on". Two at a lower load met it. |
| `standby`, with `--small` | Step 7 needs a copy that is still running, and the copy of 2 MB had ended. |
| A simulated run with seven members and many eras | A primary that lost 30% of its frames kept its office, and a write failed after 5.14 s. It has since been [traced, and given a test](../bugs/stall-lost-answers-depose-no-primary.md). |

`scripts/promise-check --quick` was begun at 5bd3f7e1, and stopped after one run had passed, because the machine was starved.
