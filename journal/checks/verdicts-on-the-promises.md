# The outside checker with new seeds, and a verdict on each promise

**Status: superseded.** The code has changed since, and [later checks](../README.md#checks-of-the-promises) followed.

An independent check ran these at e077a522, and [another repeated them after the last fixes](#the-repeat-after-the-last-fixes). The sections before that repeat describe the first check. [The list of promises](list-of-promises.md) has the latest verdicts.
The first check's author wrote none of the code. The machine was starved: its load average was between 160 and 330 for most of the time, on 32 processors.

**The result.** Only `images-before-shrink`, which aims at [an open fork](../bugs/protocol-a-quorum-of-old-disks-forks.md), lost a promised write or gave a wrong answer.
One other run failed, beside [a stuttering primary](#a-stuttering-primary). The runs found no new bug. But of the 106 promises, [51 are still broken](#the-verdicts), most of them in narrow cases.

## The runs

Each row is one run of [the checker](../../blackbox/README.md), and none was repeated. The first four together played every episode but `images-before-shrink`. Porcupine left three of their 15,877 groups undecided.
The last two used the checker as it was before any fix, with `LEDGERLOG_ALLOW_OLD_DISKS=1`.

| Flags | Standbys | `cold_start_wait` | Episodes | Faults | Writes acknowledged | Reads | Took | Rules that failed |
|---|---|---|---|---|---|---|---|---|
| `-every -seed 9801` | 1 | no | 66 | 292 | 146,411 | 90,722 | 539 s | None |
| `-every -seed 9802` | 2 | no | 65 | 236 | 144,463 | 90,401 | 483 s | None |
| `-every -seed 9803` | 2 | yes | 67 | 278 | 239,178 | 149,609 | 478 s | None |
| `-every -seed 9804`, and `-earlier` with a build of bb8dd17 | 0 | no | 67 | 342 | 176,067 | 105,333 | 645 s | None |
| `-every -seed 9110 -only images-before-shrink` | 0 | yes | 1 | 6 | 3,475 | 1,819 | 115 s | `lost-write`, 217 times, and nine more rules |
| `-seed 9709 -only stutter` | 2 | no | 23 | 23 | 73,167 | 50,220 | 191 s | None |
| `-seed 9709`, by the first checker | 2 | no | 29 | 128 | 55,423 | 35,743 | 186 s | None |
| `-seed 9805`, by the first checker | 0 | no | 26 | 145 | 45,579 | 26,996 | 186 s | `served`, once, in `stutter` |

### The fork

Seed 9110 forked as before. Besides `lost-write`, it failed `id-twice`, `stale-read`, `empty-page`, `gone-back`, `replay` and `porcupine`.
When the two sides met, [all five replicas stalled](../bugs/stall-second-cluster-halts-the-real-one.md), so `liveness`, `gap` and `logs-differ` failed too. Status named the two branches.

### A stuttering primary

Seed 9709 first showed [this bug](../bugs/stall-stuttering-primary-is-replaced-late.md), and now passes with both checkers. That is weak evidence, since it [had failed in only two runs of three](checks-after-the-last-fixes.md#a-stuttering-primary).

Seed 9805 showed what remains of the bug, at a load average of about 230. The primary was stopped for 359 ms and ran for 7 ms, again and again, and the fix covers only pauses of 400 ms or more.
It stayed primary for all 7 s, and receipts fell from about 250 a second to about 30. After the fifth second, 7 of 63 writes failed (A4).
Three had no answer within the checker's limit of one second. Four were refused as `STALE`, as this checker's streams are now and then throughout a run in which history expires.

## The project's own tests

`scripts/known-bugs` ran the 28 tests that were marked as expected to fail, and each still showed its bug.

The checker does not see some promises, such as those on security, clocks and formats. For those, the verdicts rest on tests that the code's authors wrote. These ran once, at idle priority:
the simulator's scripts and its tests of dates, `deploy/alerts_test.yml`, `client`, `cmd/ledgerlog`, and in `internal` the packages `api`, `clock`, `config`, `node`, `pki`, `preauth`, `salvage`, `server`, `statemachine`, `status`, `storage/...` and `transport`.
Two tests failed, each through an assumption of its own that a starved machine breaks.

| Test | What happened | Cause |
|---|---|---|
| `TestPages` | The README's first transfer was answered with "(already committed)". It was paid once. | The client had sent the transfer again, and the test expects the page's line exactly. |
| `TestAPanicEndsTheProcessThoughTheCallerRecovers` | A restarted replica heard that its slot was taken, and never voted. | By reading: the test's cluster gives up after 1 s of such reports. Under jitter the primary takes a stopped process for alive for up to 1.2 s. A real replica waits for 5 s. |

## The verdicts

[The list of promises](list-of-promises.md) got each verdict beside the one of bb8dd17. A promise counts as broken if any bug that is open or partly fixed breaks it, even if no run here showed that.
That includes six bugs that got their marked tests just after e077a522, and the shortfalls that [an audit of the documents](audit-of-the-promises.md) found. Which bug breaks which promise was judged from the bugs' pages.

| | At bb8dd17 | At e077a522 |
|---|---|---|
| Broken | 78 | 51 |
| Kept, as far as tested | 14 | 53 |
| Never tested | 14 | 2 |

Of the 78, 32 are now kept. Five promises are newly called broken. C2, M12 and W14 had been called kept, and B9 and B11 had not been checked.

- C2 and B9 fall to the old fork. M12 falls to that fork, and to stalls that were found in clusters of three and seven.
- B11 is broken by [a cost of a fix](../bugs/promise-neighbours-rebuild-adds-a-round-trip.md).
- W14 was broken by [a gap in a fix](../bugs/client-suspended-client-pays-twice.md), which de90bea3 has since closed.

The two that were never tested are B12, since no replica has held 2 TB, and D10, for which no test was found that fails a running replica's write.

## The repeat after the last fixes

A second independent check, whose author also wrote none of the code, ran these at e16a48e6. Four ran at once, beside CI, at a load average of 11 to 122. None was repeated.

**The result.** Again only `images-before-shrink` lost a promised write or gave a wrong answer. One other run failed, and showed [a new, brief stall](#two-blocked-spares).

| Flags | Standbys | `cold_start_wait` | Episodes | Faults | Writes acknowledged | Reads | Took | Rules that failed |
|---|---|---|---|---|---|---|---|---|
| `-every -seed 9901` | 1 | no | 67 | 274 | 116,964 | 69,758 | 529 s | None |
| `-every -seed 9902` | 0 | yes | 65 | 279 | 165,197 | 95,403 | 542 s | None |
| `-every -seed 9903` | 2 | no | 66 | 275 | 104,950 | 64,449 | 474 s | None |
| `-every -seed 9904`, and `-earlier` with a build of bb8dd17 | 1 | no | 68 | 329 | 124,255 | 75,498 | 567 s | `served`, once, in `small-packets` |
| `-every -seed 9110 -only images-before-shrink` | 0 | yes | 1 | 6 | 3,587 | 1,800 | 114 s | `lost-write`, 305 times, and eight more rules |
| `-seed 9905`, by the first checker | 0 | yes | 37 | 145 | 106,520 | 62,486 | 185 s | None |

The first four together played every episode but `images-before-shrink`. Porcupine left one of their 13,980 groups undecided. The last two had `LEDGERLOG_ALLOW_OLD_DISKS=1`.
Seed 9110 [forked and then stalled](#the-fork) as before, and failed the same rules but `empty-page`.

One change to the product came later: dc055ed2 limits the HTTP/2 server's pauses to grpc-go's connections. So `-every -seed 9906` ran once at d1ff12b6, with one standby and no `cold_start_wait`.
It passed in 444 s, with 66 episodes, 291 faults, 151,797 acknowledged writes and 91,252 reads. It left out `images-before-shrink`, `low-disks`, `watermark` and `upgrade`. That change alters no verdict.

### Two blocked spares

In seed 9904, at a load average of 115, the links of the primary and of one follower passed only small packets. A sound member was primary after 4.4 s, but it then slowed writes to the pace of the blocked follower.
After the fifth second, 96 of 126 writes failed (A4). The simulator shows the same with no shortage of processors, so it is [a bug](../bugs/stall-blocked-spares-slow-a-new-primary.md), which is open.

### The marked tests

`scripts/known-bugs` ran 46 tests at e16a48e6, and 45 still showed their bugs. `TestAGreyPrimaryIsReplacedDespiteHeavyJitter` passed, but by luck: with the fault at seven other moments, a late write failed in one run.
The test now tries all eight moments, and shows [its bug](../bugs/stall-jitter-fails-every-pilot.md) again. The other tests that the verdicts name were not run again for this check.

### The latest verdicts

[The list of promises](list-of-promises.md) then took these verdicts in place of those of e077a522. They also take in [the whole promise check](whole-promise-check.md), which ran at e077a522.
Each bug that is open or partly fixed is linked from some verdict.

| | At bb8dd17 | At e077a522 | At e16a48e6 |
|---|---|---|---|
| Broken | 78 | 51 | 54 |
| Kept, as far as tested | 14 | 53 | 50 |
| Never tested | 14 | 2 | 2 |

No promise is newly kept. [A primary that lost large frames](../bugs/stall-primary-that-loses-large-frames-may-stay.md), [flipped bits in the id index](../bugs/storage-index-flip-hides-payment.md) and [a suspended client](../bugs/client-suspended-client-pays-twice.md) have been fixed, but other bugs break the same promises.
Three promises are newly called broken, by bugs that were found after e077a522.

- W10, and still W14: after [the same wrong hash twice](../bugs/protocol-flipped-bit-gives-wrong-receipt.md#what-remains), a replica can renew the horizon of a retry, which then runs twice.
- S1: in the promise check's `retry-storm-stock`, status said "available" for 46 s in which no write was acknowledged. [That bug](../bugs/stall-stock-clients-fill-their-link-with-resends.md) is partly fixed.
- D2: [a power cut can tear the list of older eras](../bugs/storage-torn-write-loses-starts-of-eras.md), and the directory then fails `verify`.

The promise check's `space` failed in two runs, but the machine's disk really was full, so D5 is still called kept.
