# A review of the last fixes, and of the tests that changed with them

**Status: current.**

The reviews had brought some fixes of their own, which an independent review then attacked. It found one fault, which is fixed: [sound followers could set their data aside](../bugs/storage-sound-replicas-set-their-data-aside.md) beside a corrupt primary whose timeout had grown.

## The attack

| Fix | What was tried | Outcome |
|---|---|---|
| [Every era's start is kept](../bugs/stall-a-quorum-that-missed-many-eras-looks-like-a-rival.md) | 6,000 stores on a simulated disk, with power cuts, a full disk, rot or unreadable sectors | The hard state always survived, and no start was invented. 19 of 1,070 interrupted stores lost older starts, which must then come from a peer. |
| | The log of 5bd3f7e1 opened and rewrote a control file with 200 older starts | Both builds read the right state, and the starts survived. |
| | The outside checker upgraded from 5bd3f7e1, rolled back, upgraded and finalised (seed 9702) | It passed. That run had fewer than nine eras. |
| | Lists of 30 to 8,200 starts | A peer that knows them all is sent no older one. A whole list takes 28 bytes an era, and the time to compare two grows with the square: see the bug's page. |
| [A real cluster does not give way early](../bugs/storage-second-cluster-outranks-the-real-one.md) | A build that panics if a replica withstands or objects to a peer, sees a rival, or gives way as a voter. It ran 400 seeds, and 50 with about 34 eras each | It never panicked, so the rules did not touch a cluster that had not forked. |
| | The outside checker's `lost-branch` (seed 9703) | It passed. Changes of members on both branches were only read. |
| [The check before "unknown account"](../bugs/protocol-flipped-bit-gives-wrong-receipt.md) | Tables that grew to three million accounts, and four preallocated ones, with a miss before each opening and a concurrent reader; smaller ones under the race detector | No false alarm, also with the further checks of 0043ff84. Reads and insertions share a lock, and the workers of a restore have separate shards. |
| [A copy pins its target](../bugs/stall-copy-follows-checkpoints-for-ever.md) | Reading only | It pins only once the disk holds what the plan still needs of the last sample. |
| [A stopped clock](../bugs/protocol-stopped-clock-says-a-slot-is-taken.md) | Reading only | A real twin is still told at each new reading of the clock, which is enough to stop it. |
| The Go client's [timer](../bugs/client-quiet-client-stays-with-a-frozen-replica.md) and [return](../bugs/client-returns-to-its-replica-in-two-moves.md) | Reading only | The added wait is bounded, and does not apply to a failover. |
| [A new primary's longer timeout](../bugs/status-overstates-spares-with-slow-processors.md) | Followers were paused just after an election; a primary with that timeout sent a wrong hash | It has no effect before a quorum's first answer. It also led to the fault above, which a timeout grown by slow links could cause before. |
| [Dates after a stall](../bugs/clock-stalled-primary-dates-entries-early.md) | Reading only | The read that holds writes is repeated in each new view, and an old reading lasts no longer than any other. |
| The pull's window, trains that are sent together, and trials under jitter | Reading only | No fault found. |

## The changed tests

These existing tests, scripts, scenarios and mutants changed between 5bd3f7e1 and 0043ff84. Each verdict is from an independent review, and most are from reading.
A test that only lost its mark as expected to fail, only gained cases or assertions, or had its body moved to a helper, is left out. **Looser** means that the test now accepts something that it once refused, or covers less.

### Looser

| Test | Change | Verdict |
|---|---|---|
| The outside checker's rule `short-page` | It does not judge a replica while that runs the earlier build | **Looser,** only with `-earlier`. Accepted, since bb8dd17 has that bug. It excuses any earlier build, even one with the fix. |
| `hostile/late-copies`, `late-copies-at-each-replica` and `late-batches` | `retain_age` is 2,375 ms, and not 3 s, so that history still lasts 3.375 s | **Looser:** delays of 2.5 to 2.8 s fell outside the window. Two new cases of the promise check run `late-copies` and `late-batches` at 3 s, and make up for that. `-at-each-replica` was given such a case after this review. |
| The simulator's seeds | They run without version 3's lower limit on the grace | As strict as before, but **not the rule that ships.** Accepted: with the limit, history would hardly expire in a seed. One test of 40 seeds keeps it, as does the lab. |
| The lab's full and finite disks (`faultfs`) | Log files began to grow by holes, into which a full disk let them write. That is now refused | Stricter than before that mending, and **slightly looser** than at 5bd3f7e1: a hole is forgotten once its file is closed. A finite disk charges for a hole at once, which a real one does not. Accepted. |
| `planted/horizon-is-ignored` | Its mutant takes out two checks, since the second masked the first | **Looser** as a test of the checker. Accepted: it was caught in 4 of 4 runs, and a seed catches the old mutant. |
| `stalest-disk` | It waits one election timeout between a vote and a write | **Looser** by that wait. Accepted: a replica that votes is not yet ready. The first change allowed 10 s, and was tightened. |
| `TestAClusterWorksWithTheSmallestAcceptedSettings` | At most four clusters run at once | The same steps and limits, under **less load.** Accepted: [that load was an accident](../bugs/check-starves-its-own-clusters.md). |
| `TestOnlyARemovedPeerIsToldOfItsRemoval` | It sets `Serving` | Was looser; **restored**. It covers both forms. |

### As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| `TestAgainstModel` (id index) | A short run goes on after its 12 seeds, until it has reached every rare path | As strict. It checks the same seeds and more, and fails if 80 miss a path. Only a short run's demand that 12 suffice is gone. |
| The simulator's oracle | No excuse for a wrong balance after the fault `money`, or for "slot taken" beside a stopped clock | Stricter. The new fault `transfer` is drawn only from version 3 on; below that it has a marked test. |
| `members.txtar` | Version numbers are one higher; one more assertion | As strict: each refusal is still asked for. |
| `nextversion` | The made-up next version inherits the newest rules | As strict. Otherwise it would switch off version 3's rules. |
| Four tests of many resumes, in `lostwrites_test.go` and `rival_test.go` | They cut the older starts off their disks | As strict: that keeps the gap which they test. Other tests cover whole lists. |
| `TestFormatIsStable`, `TestRestore` | A hash for version 3, which changed once before any release; one more assertion | Stricter. The older hash is unchanged. |
| `TestAReplicaExitsOnlyOnEvidenceOfItsOwnRemoval` | One case asserted the bug; two more cases | As strict. |
| `TestAClientThatWasIdleForLongerThanTheWindowFailsOver` | Its cluster reports a limit on history | As strict. It fails without the ping. |
| `TestNoNewTransferIsCrowdedOutByItsOwnTenantsOldRetries` (marked) | Its case passes, and moved to an unmarked test; a harder one took its place | As strict. |
| `straggler-finds-new-members` | Five members, since its swap is now refused | As strict. |
| `TestWriteRefusesAndStaysFailed` | Files of one block | As strict. |
| `operate.txtar` | It sleeps 3 s, and not 2, for the longer grace | As strict. |
| The scripts that salvage, and `blackbox/operators.go` | They name the stopped replicas | As strict. |
| `TestWholeTrainsThatAllowForJitterBackOff` (new since 5bd3f7e1) | It no longer sets a field that is gone | The same limits. |
| Mutant `log-outruns-every-follower` | It patches another line | The same bug, and still caught. |
| Traces 28 and 33, and `removal-waits` | The text of a message | No outcome changed. |
| Harnesses, `Gateway.FailAll`, `salvage_test.go`, keyed literals, `t.Parallel` | New fields, names and arguments | No check changed. |

This review changed one test itself, and **nobody else has checked that.** Each wait of four timeouts in `TestAReplicaStopsOnlyForACommittedFork` is now five, as the rule's own wait grew by one.
That is **looser** by one timeout where a replica must stop, and stricter where it must not.

`TestAQuietClientLeavesFaultyReplicasAsSoonIfHistoryExpires` is new since 5bd3f7e1. It first compared two randomised times, and now has fixed limits.
The new episodes of the outside checker change the order of episodes for each old seed.

## Later changes

Another independent review checked these.

| Change | What was tried | Verdict |
|---|---|---|
| [The check of progress speeds up flushes in some plans](../bugs/check-calls-an-overloaded-quorum-sound.md) | Controls with no fault, also at 5bd3f7e1; the digests of every touched seed; two mutants | The test was wrong: with no fault, seed 9134's disks give out before the check's 5 s are over. The first replacement was **looser** for eight seeds that had passed. It was narrowed, and now changes only seed 9134 of CI's 9,600. That condition came from the review, which is judged below. |
| [A handover's wait ends once entries stop arriving](../bugs/stall-grey-primary-of-a-bare-quorum-stays.md) | Reading only | No fault found. It only lets a primary resign sooner, which is always safe. As before, the wait has no limit of its own while the successor answers and has received every entry, but has not flushed them. |
| The monitor's rule for a primary that runs only for moments | Reading only | No fault found. One pause still counts for at most half of the patience, and the symptom that lingers does not feed the verdict. |

## A last review

A third independent review attacked them with tests.

| Change | What was tried | Outcome |
|---|---|---|
| [A voter sees a rival in its primary's entries](../bugs/storage-second-cluster-outranks-the-real-one.md) | 269 meetings of two running clusters, with different eras, writes and distances | **It left losses.** A voter that had served clients, or learned of the fork only from a pull, set its data aside. Both are fixed, by a rule that nobody else has checked. Two cases remain, with marked tests. |
| [A primary that runs only for moments is replaced](../bugs/stall-stuttering-primary-is-replaced-late.md) | 64 runs with and without it: pauses of 390 to 460 ms, of the primary, of the followers, and of all replicas together or in turn | It held. No sound primary handed over. With every replica stuttering, there were at most two handovers in 15 s, as before. |
| [A handover's wait ends once entries stop arriving](../bugs/stall-grey-primary-of-a-bare-quorum-stays.md) | Ten bare quorums with thin links of 30 to 400 KB/s, with and without it | It held: each run had the same views and the same last failure. The rule begins no handover, so it cannot depose a sound primary. |
| [Every account's place is computed twice](../bugs/protocol-flipped-bit-gives-wrong-receipt.md) | 900,000 misses in 300 tables of random sizes; its tests, with 300 random seeds each | No false alarm, and no test failed. |
| [A new primary's longer timeout](../bugs/status-overstates-spares-with-slow-processors.md) | Reading only | The earlier doubt is right: it has no effect before a quorum's first answer. The page says so, and it was left as it is. |
| The one untraced failure among the runs with many eras | It was replayed on the build that showed it | It is [a new bug](../bugs/stall-lost-answers-depose-no-primary.md), which is open. |

| Test | Change | Verdict |
|---|---|---|
| The seeds' check of progress (`letDisksCarryCheckpoints`) | Faster flushes from 250 accounts on, in one kind of plan | **As strict for CI's seeds, and slightly looser beyond them.** Of the first 495 such plans from seed 1001 on, it touches four. Seed 9134 fails without it, but 112470, 116426 and 124685 pass either way. The flushes also stay fast for the rest of the run. Accepted: the limit, the load and the seeds are unchanged, and seed 9134 still fails if the change comes at 350 accounts. |
| `TestAPrimaryOfABareQuorumWithAVeryThinLinkIsReplaced` and `TestWritesGoOnUnderOverloadIfEveryProcessorIsVerySlow` (marked) | Each gained a harder case, since its first had begun to pass | Stricter: the old case and the limits are kept. Only the new cases failed. But CI skips a marked test, so nothing guards the old ones. |
| `TestAPrimaryThatLosesLargeFramesAndHearsFewFollowersIsReplaced` | New | It uses the seeds' own check, and each of its three plans broke the bound of 5 s. |
| `internal/testing/sim/testdata/README.md` | It lists the target `transfer` of `corrupt` | Text only, and true. No script changed with it. |
