# A review of the tests that changed with payments and the faster paths

**Status: current.**

A fault test may be replaced only by one as strict. So an independent check read what had changed in the tests, scripts, scenarios, oracles, checker rules, mutants and models between d13fc58e and 6e765311.
It went by the diff, and not by the authors' list. It also read later edits of tests that were new in that range. It ran only what a doubt needed, and neither the mutants nor the outside checker.

## Weaker without need, and mended

| Test | What had been lost | Now |
|---|---|---|
| The oracle's check of `Stored` | Followers commit on these reports, but the oracle compared them only with the sender's memory. Acknowledgements are checked by cutting the power to a copy of the disk. | Reports get that check too. |
| The simulator's check of look-ups | "Id expired" was allowed for an opening that expired before version 5, even at the position of its expiry. | Only `retain_ids` allows that, as the change intended. |
| `TestARebuildOfThePrimarysNeighbourBarelySlowsWrites` | Its cluster had gained names for its sites. | It runs with names and without. |
| `TestAnOpenHoldOutlivesAllTraceOfItsID` | The case of a UUIDv7 under `retain_ids`. | That case is back. |
| `scenarios/churn.toml` | To leave out retries of expired ids, "calls that failed" summed the phases. That also left out the first seconds, in which all clients connect. | Those seconds are a phase. Calls after the last step are still not counted. |

The tests pass, with the scripts and 300 seeds. The scenario was run only with `--small`.

## Still weaker than before

| Test | The change | Verdict |
|---|---|---|
| `TestKeptReceiptsStopUndatedIDsBeforeTheyFillTheDisks` | Its fill had 20 s. It failed, and got a minute. | The old limit was wrong. With the start moved by 0 to 10 ms, six fills took 19.0 to 20.4 s at d13fc58e, and 19.3 to 20.9 s at fb68088d. A minute was too much: the limits are now 24 s and 85,000 ids, where 20 s allowed 100,000. |
| The return from a lost branch, in `internal/replica`, `endtoend`, `setaside.txtar` and the episode `lost-branch` | An operator runs `set-aside`, where the replica had to return by itself. | **The product promises less,** because [the unaided return let a copy take members](../no-replica-changes-branch.md). The tests now also demand that the replica waits, keeps its log and says why. The model lost that rule's three assertions and six mutants, and gained one invariant and three mutants. |
| The oracle's `checkRoll` | A repeated `init` may count a replaced disk. | Sound: it applies only while the founding is the last committed roster, and every seated member must then answer. |
| The outside checker's `status` | Two "unavailable" answers amid steady commits are excused. | Sound: each must show an election, and polls of the replicas must show two different new primaries. |
| The outside checker's `short-page` | Writers' names count toward a full page. | Sound: the pages do hold them. |
| The lab's checker | A timestamp's fingerprint has 15 bits, and had 16. | It misses one wrong time in 32,768. The cell has no spare bit. |
| The reactor's test of parked connections | It was rewritten without the case in which the poller closes. | Sound: that poller is gone, and a thread may be closed only after its sockets. |

Two new rules of the outside checker are narrower than their first forms, which had failed.
`hold` lets another body with an open hold's UUIDv7 be told "id expired", as [the manual](../../docs/storage.md#exactly-once) says.
`both-serve` is not asked in the directed meeting, where the copy hears no member that has a primary. So **both sides take payments there.** The drawn meeting still asks it.

## As strict, or stricter

| Test | Why |
|---|---|
| `TestAFullClusterAnswersRetriesOfExpiredOperations` | Its old form now fails, because it took a passing refusal for a lasting one. The new form waits for a lasting one, within the same 20 s, and asserts the same. |
| `paper-state-transfer`, `TestBeaconsAloneConfirmAnswers` | They hold the new messages too, to keep their premises. |
| The trace `06-reads`, and the mutants of reads | The old rule keeps its trace and its mutants at version 4. `read-before-view-is-settled` is now caught by that trace, and not by a seed. |
| The simulator's model | It judges the machine's outcome, where it computed its own. The rules that judge share no code with the ledger. |
| The tests of `internal/replica/health` and `rebuild/rate` | A slow follower now stays unproven while idle. `prove` sees the same links as before, and the guard's tests run for about as many ticks. |
| The rest | New signatures, new fields in expected output, and further cases. |

## Late dates on very thin links are within the promise

With five members on uplinks of 13 KiB/s, the oracle reports an entry that is dated 0.7 s behind the true time at d13fc58e, and 1.7 s at fb68088d. [The promise](../../docs/guarantees.md#clocks) is 0.1 s plus the network's delay.
Frames were taking up to 3 s. In five runs at 12 to 16 KiB/s, 140 entries were over 0.1 s late. None was later than 0.1 s plus the longest delay of a frame that its primary had received in the last 0.8 s.

The alarm is the oracle's. `greyDelay` keeps one maximum, and forgets the smaller delays that came after it, so its allowance was zero at that entry. No test in the suite needs more, so the oracle stays as strict as it is.
