# A review of the tests that changed with cluster version 5

**Status: current.**

A fault test may be replaced only by one as strict. So an independent check read what had changed in the tests, scripts, scenarios, oracles, checker rules, mutants and models between 21020fdc and 2398933c.
It went by the diff, and not by the authors' list. It ran only what a doubt needed, on a machine with a load of 100 to 270.

## One change hid a bug

`TestReadsOfUnusedIDsDoNotCongestThinLinks` first gave a replica 1 MiB/s for all its peers together. It failed, and was changed to 1 MiB/s for each peer. The first form was right.
With no loss and four reads at a time, five requests went out 43 times, and a read failed. Version 4 passes even at 512 KiB/s.
8febed5c mended the system, and brought back the shared link at both rates.

## Weaker without need, and mended

Each mended test passes.

| Test | What had been lost | Now |
|---|---|---|
| The simulator's reference | It took the machine's word for "id expired" for any UUIDv7 dated up to 5 s after an expired record. So a build that closed a second after one transfer passed 300 seeds. | It demands eight expired transfers of that second, or a date that the upgrade may close. Seed 11 catches that build. |
| The same, after an upgrade | Any id that had expired in version 4 could run again. A build whose upgrade closed no dates passed 300 seeds. | A UUIDv7 of its own time must not. Seed 236 catches that build. This rule's first form failed seed 1758 by its own fault: a random id looked like a UUIDv7 of the year 2484, which overflowed. |
| The simulator's scripts | Only eight still ran at version 4, and none of those has a cold start. | `TestEveryScriptInVersion4` runs the rest. |
| Five tests of a lost branch: two of repairs, two of blank replicas, and one of ordinals | They ran only at version 4, because each first waited for a step of the era rules. | They run at both. At version 5 they skip that step, and expect the wait for `set-aside` or no install. |
| Three tests of a stall's end and of a wrong hash | They ran only at version 4, although version 5 makes the same promises. | They run at both. |
| The full replica with 32-byte memos | Its disk was enlarged for kept receipts. That is right for random ids, but left no test of the smallest disk. | The old size runs at version 4, and with UUIDv7 ids. |
| The script `all-stuck` | Its load fell from 20 writes to 12, which is what had reached the log before. | A further case has 20, and demands a handover once the followers' disks return. |
| The distant client | Each transfer had a minute in place of 10 s. | It has 10 s, and all five must still commit. |
| The manifest's round trip | It compared only the tables. | It compares the whole manifest. |
| The outside checker's ids | A third were UUIDv7s, where all had been random. | All are random. `-dated-ids` adds UUIDv7s, in one more run of the whole check. |
| Porcupine's 20 ms | It applied to every run, but only the drills have open-loop calls. | Episodes keep 2 s. The drills' short histories must be decided, as in the deleted checker. |
| The outside checker's excuse for a replaced disk | It also applies with `cold_start_wait`, which must end that wait unaided. No episode demanded that. | `old-snapshot` demands it, with no excuse. |
| The Go client's burst | The lab's clients refuse most of it: 175,000 writes were acknowledged, against 420,000 with the deleted checker. The cause cannot be `MaxPending`, which allows its eight clients a million. | `TestEveryAnswerHoldsIfThePrimaryDiesInABurst` gives four clients all 240 batches at once. In three runs, 67 to 198 got receipts. It has three replicas with two processors each, where the old case had up to seven with one. |
| `SPLIT` and `SILENCED` in `meeting.m` | The first excused a primary whose followers did not yet know its commit, and the second a caller from an earlier generation. | Neither excuse is there. All 22 runs that must hold still do, up to 76 million states. |

## As strict as before

| Change | Why it holds |
|---|---|
| Version 4 itself | The 119 scripts of 21020fdc were run on this build at version 4, and 114 gave the same output, byte for byte. One names a probe that was renamed. The other four meet the wait for a replaced disk. |
| Those four scripts, and one test of `replica` | Three of the scripts and the test first demand the wait, and then make the old demand after a step of the runbook. In `replaced-machine-holds-the-entry`, another replica now called the roll, and its entry seated four. The stall that followed is documented, so it is right to keep the old caller. |
| The simulator's excuse for that wait | It applies only after the whole time limit, with no primary, and not if `cold_start_wait` must end the wait. The oracle works out the replaced disks by itself, status must name the wait, and each such disk must count as forgetful. |
| The outside checker's excuse | It needs a disk that the checker put back, and that status names. |
| The limit | No oracle or checker has a new excuse for it. The simulator's budget of faults is unchanged. |
| No id runs twice | The simulator's model deduplicates by itself, and a second run moves the machine's position away from the model's. Its one exception, for openings, is in the guarantees. The lab's checker and the outside checker now fail any second run. |
| The late conflict of seed 4211 | It relaxes a check that 21020fdc did not have, and only for a forgotten id whose receipt the log itself gave. |
| The check of checkpoints, after seed 2874 | Its allowance for a segment that an abandoned copy released now covers expired ones, but only if the replica has marked the file as damaged. |
| A row of `TestADesertedViewDoesNotMakeTheClusterAvailable` | It had expected the lie of seed 2834. Its case remains, and expects "not available". |
| Tests of peers older than 21020fdc | They went with the code. Such a peer is now turned away, which is tested. |
| The other tests of horizons, the hold and the breaker | They are unchanged at version 4. Four fail at version 5, as they should: they demand that the log does not age or grow in a stall, which is no longer promised. |
| The other tests that run only with eras | They test records that version 5 does not read, or a replica giving way where it now awaits an operator, as the guarantees say. |
| Known-bug marks | Most tests lost only the mark. The rest moved to version 5, or to a cluster where only a peer can notice the fault. |
| `.ci/run` | Every old step has a new one, the race detector covers the same packages, and the seeds are still 1 to 10,600 on 32 cores. A step that leaves no result fails. |
| Mutants | None was deleted, and the same promises must catch them. Each killer must now pass without its mutant. |
| The planted bug that replaced `horizon-is-ignored` | It was run once, and broke `late-copy` as well as `once`. |
| The lab's scenarios | Each takes its share of random ids from its own file or a profile, and none has changed. The default of `ledgerlog bench` fell from a half to none. |
| `ledgerlog.m` | No run's constants or expected result changed. `Lists` covers the same entries as the loops that it replaced. The narrower `PowerCutAlike` makes the five runs that must fail harder, and does not touch the one that must hold. |
| `meeting.m` | The model is new, so its author weakened nothing that 21020fdc had. The first forms of the four properties were not kept, so each exemption was taken out in turn. Those of `DEPOSED`, `VETOED` and the second `HALTED` are needed: without them, sound runs fail in 5, 7 and 8 steps. |

## What stays weaker

- **`barely-enough-disk` and `no-ballast` enlarge their disk,** from 80 MB to 135 and 128 MB, which were found by trial. The old size cannot hold at version 5: it failed even with UUIDv7 ids, which the scenarios' comment does not explain.
  A build that keeps its old index passed the first scenario at 135 MB, with a peak of 109 MB. But such a build also passed at 21020fdc, in one run, so no catch was shown to be lost. Only unit tests and the simulator guard that rule.
- **The check of progress gives a second 5 s** to plans with costly checkpoints, if every sound replica was over a third busy. That is the guarantee's margin for a primary that *executes* slowly.
  The check does not ask what the primary's fault is, so it would also excuse a late handover for a thin link. That concerns about one plan in a hundred. In exchange, those plans now keep their slow flushes at first.
- **Bugs that remain at version 4 have no marked test.** Their pages say "fixed", which is true only once the upgrade is finalised. One test, of a torn list of eras, is gone.
- **The lab runs nothing at version 4.** Horizons are left to the simulator, and to the outside checker's upgrade.
- **The phase "as many fail as status allows"** fires in 45% of the seeds that force it, and did in 62%, by its author's count. Status now claims fewer spares.
- **The lab's checker** allows "id expired" after one expired transfer of that second, and the outside checker for any UUIDv7 within 6 s of expired history. Only the simulator and the state machine's model demand eight.
- **No seed sets `retain_ids`.** Only the state machine's tests do.

## The changes up to ab0cc9ff

A second independent check read what changed after 2398933c, and read e30950f7 again.

### `TestSparesThatReturnFarBehindCauseNoCliff` (2b775104) is not as strict

The old test demanded two spares 20 s after they return. The new test demands that they have caught up at 20 s, and that status counts them at 23 s.

**For the cliff and for catching up, it is as strict.** `Spare+UnprovenSpare` uses the voters and the bound on lag that `Spare` used at 21020fdc. One difference is that the sum also counts a link that is
both broken and unproven, which only the second assertion catches. Three planted bugs fail both the old test at 21020fdc and the new test's first assertion: a `catchUpShare` of 0.85, one of 0.5, and no limit from followers.
Canaries that never resume after a lag fail the second assertion.

**For when status counts the spares, it moves the limit by 3 s, and the old limit was not shown to be wrong.** No document promises 20 s, and the old test's result turns on small changes of timing.
But counting only on evidence does not rule out 20 s, and the failure reports a real delay. These are the first seconds at which status showed two spares:

| The start is shifted by | 21020fdc | ab0cc9ff, with the unproven | ab0cc9ff |
|---|---|---|---|
| 0 ms, as in the test | 16 | 18 | 21 |
| 130 ms | 17 | 17 | 19 |
| 370 ms | 16 | 16 | 19 |
| 610 ms | 17 | 17 | 19 |

With the system of a8b090cb, the old test fails with one spare at 20 s. A planted bug that demands proof of 1.5 times the backlog leaves none at 20 s, and passes the new test.
The new test's comment explains its 3 s by two rounds of canaries. [An earlier trace](../bugs/known-quiet-links-of-the-primary-need-no-evidence.md) found another cause: the backlog must shrink to a canary's share of the full link.
So either the proof must come sooner, or the old assertion must stay, marked as a known bug. The delay errs on the safe side, since status claims too few spares. The guarantees and the changelog did not mention the delay, and now do.

**The floor of 65% holds only for some starts.** With shifts of 130 and 370 ms, the worst second has 52 or 53% of the links' capacity, both at 21020fdc and now. The cause was not sought.

### The others hold

- **The excuse for released expired segments (e30950f7) cannot hide an id that runs twice.** It covers only a missing file that the replica has marked as damaged, and a retry that needs such a file waits.
  The model's own deduplication is unchanged, and so is the final verification, which allows no missing or released file.
  But the excuse is wider than its comment says. A restart marks every missing file, and `disk.copied` stays set. So on a disk that has ever begun a copy, a file that garbage collection lost is excused after a restart, if a peer then repairs it.
  Other disks still show such a bug. This verdict rests on reading and on the commit's unit test; seed 2874 was not run again.
- **`SPLIT` and `SILENCED` in `meeting.m` (4d7321ca) are stricter.** Each only lost an exemption. The model was not run again.
- No other test, scenario or checker changed.
