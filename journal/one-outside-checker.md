# There is one outside checker

**Status: current.**

## The problem

Three programs checked real processes: the lab, `blackbox/`, and `internal/testing/promise/blackbox` (2,198 lines). The last two both gave independence as their reason. Each had its own model of the ledger
and its own way to start a cluster, so each new promise or kind of operation had to be written twice, and each saw things that the other did not.

| Option | Why, or why not |
|---|---|
| Keep both | Every new rule would be written twice. |
| Keep the inner one | It imported the Go client and the generated code, so it could share their mistakes. It had no partitions, standbys or cold starts. |
| **Keep `blackbox/`** | It is a module of its own, so the compiler keeps it independent. It lacked gRPC-Web, roles, revocation, the limit on accounts, most outcomes, and clusters of 3 and 7. |

So `blackbox/` got what it lacked, the checks of the Go client went to the lab, and the inner checker was deleted. Its last version is in 21020fdc. The promise check keeps the names, sizes and seeds of its `black-box/` cases.

## Where each rule went

The second column is a rule of `blackbox/`. The third is the lab's rule that judges the same thing for the Go client. Each old rule had one falsified record. The last column describes the entries of `plants` in `blackbox/check_test.go` that replace it.

| Old rule | Now | For the Go client | Falsified record |
|---|---|---|---|
| `ReceiptsHold` | `lost-write`; `conflict` (new) | `receiptsMatch` | A receipt's time is 1 ns later. A conflict has the same body, no first operation, or another time. |
| `FinalLogsReach` | `gap`, `logs-differ` | `logsReachTheEnd` | One final log is short, or missing. |
| `ExpiryIsDue` | `retention`, now also for each page and tail | `expiryIsJustified` | A page says "oldest is 2" under an hour's retention. |
| `ReadersAgree` | `logs-differ`, now with memos and currencies | `logsAgree` | One reader has another overdraft. |
| `PagesAreWhole` | `gap` | `tailsHaveNoGaps` | A reader skipped a position. |
| `WritesInOrder` | `real-time`, which now counts what tails saw | `writesInRealTime` | A write is sent after a receipt, or a tail, had passed its position. |
| `ReadsAreFresh` | `stale-read`, `empty-page`, `short-page` | `readsInRealTime` | A read at an old position. An empty page before the end. A page with room. |
| `ReadsMatch` | `wrong-read`, now with currency and overdraft | `balancesMatch`, `lookupsMatch` | A wrong balance, currency or memo. A look-up that finds nothing. |
| `Linearizable` | `porcupine`, which must decide the short groups of `variety.go` in a minute | `linearizable` | A stale balance. |
| `IDsRunOnce` | `id-twice`, which allows no second run at all | `exactlyOnce` | An entry is in the log twice. |
| `CallsRunOnce` | `id-twice`, `phantom` | `noStrayCopyRuns` | The same, which covers "an attempt runs long after its caller gave up". Two first receipts. An entry that nobody sent. |
| `RefusalsHold` | `refused` | `recordsWereSent` | A refused write is in the log. |
| `BatchesInOrder` | `batch` | `batchesKeepOrder` | A batch is reversed. |
| `OutcomesMatch` | `replay`, whose model now has every outcome | `outcomesMatch` | An entry has another outcome. Also `TestTheModelGivesEveryOutcome`. |
| `LimitHolds` | `limit` (new) | `ledgerlog set max-accounts` uses that client | An opening beyond the limit, in three ways. A refusal with no limit. |
| `BlankIsSilent` | `forgetful-quorum` (new) | `recoveringNotCounted` | The fault covers a commit. |
| `MinorityIsMute` | `no-quorum`, now also for look-ups, and for commits that only a reader saw | `noQuorumNoAnswer` | The fault covers a write, a balance, a look-up, or a tail. |
| `WritesResume` | `steady` (new); `liveness` | `writesResume` | A pause of 10 s. The load ends a minute after the last write. |
| `VotesReturn` | `unseated` (new), with 30 s in place of 60 | `replicasReturn` | A replica never regains its seat. |
| `RolesHold` | `roles` (new) | The old rule did not use that client | A forbidden write is answered, or is in the log. |
| `InvalidIsVoid` | `spoilt`, now with negative amounts, anywhere in the batch | The client sends no such batch: `TestInvalidCallsNeverLeave` | The same. |
| `RevocationHolds` | `revoked` (new), with the same 3 s | The old rule did not use that client | The same. |
| `ExitStatusHolds` | `exit-code`, `refused`, `lost-write` | The command uses that client | Exit code 1 for a write that is in the log. |
| `DirectoryIsGood` | `verify`, now for every replica at the end of every run | | A complaint. |
| A replica "stopped by itself" | `crash`; `sigterm` | The lab's failure of that name | An exit with 2. |
| "A position that nobody read is inconclusive" | `gap`, which fails the run | `recordIsComplete` | A reader skipped a position. |

The old test falsified the record of a real run. The new one falsifies a record that is written by hand, and the planted bugs below show that real records trip the rules too.

## Where each fault and each kind of load went

| Old | Now | For the Go client |
|---|---|---|
| All 13 faults, from `kill` to `pause-and-old-image`, on 3, 5 or 7 members | The drills of the same names, in `drills.go`, with the same cluster file | `promises/go-client` |
| `kill-in-burst`: 240 calls of 1,500 | The same batches on the batch stream, with up to three attempts | `promises/go-client-bursts` |
| `rounds`, `fault_millis`, `calls_per_second`, `move_limit`, `processors` | `-rounds`, `-longest`, `-rate`, `-move-limit`, `-processors` | `processors` (new) |
| `retain_seconds` | `-retain` | `go-client-short-history`, `promises/go-client-long-freezes` |
| `deadline_millis`, which no case set | The open-loop calls have its default of 2 s | `load.deadline` |
| gRPC, gRPC-Web and JSON, also for tails; a reader of pages | `http.go`, `reader.go` | `load.readers` |
| Callers that give up in 1 to 10 ms | Deadlines from 1 ms | `load.impatient` (new) |
| Retries and changed retries in batches; a changed body that may arrive first | `caller.go`; rivals in `variety.go` | `load.batched`, `retries`, `changed_retries` |
| Every outcome; registers for Porcupine | `variety.go` | The lab's script has every outcome but the limit's |
| Four kinds of intruder; a leaked certificate | `intruders.go` | |

**What differs.** Replicas reach each other through the checker's proxy, which may also reset their connections after a fault. A tail that meets expiry fails the run, where the old one skipped ahead. The reader of pages still may.
The Go client refuses most of the lab's burst by itself, where the old checker raised `MaxPending`. Of the long histories, Porcupine may leave some undecided; the old checker gave it only short ones.
The old checker's own Go client opened accounts in the midst of faults. In the lab, it only retries openings then.

## Planted bugs

The four cases that plant a bug in the server keep their mutants, faults, sizes and the promises that they must break. They ran on two cores of a busy machine.

| Mutant | Must break | Result |
|---|---|---|
| `restart-keeps-its-seat` | P3 | Caught, in one run. |
| `read-before-execution` | P2-reads | Caught, in one run. An attempt before it was stopped: Porcupine spent 2 s on each of very many long histories, so that time is now bounded. |
| `no-roll-call` | P5-rebuild | Caught, in one run. |
| `checkpoint-forgets-the-account-limit` | limit | Caught with each of five seeds, after the changes below. The old checker caught it with three of three. |

**The first port of `limit` was weaker than the old rule,** and only this mutant showed it. A miss was a run that failed under other rules, except for one that passed.

| Version | Caught under `limit` | What the misses showed |
|---|---|---|
| As first ported | 0 of 1 | One replica diverged, and the run ended. |
| A change of the limit gives up in a power cut, and a later change replaces an unknown one | 1 of 3 | The same. |
| The rule reads every final log, and a limit sometimes stays for 8 s | 3 of 4 | One run passed, because it wrote too little to reach a checkpoint. The old load had larger batches. |
| The open-loop callers send mostly batches | 0 of 1, and stopped | One replica diverged, and the run ended. |
| The drills go on after a replica has lost its seat | 5 of 5 | |

## Two further changes

- `short-page` no longer excuses a replica that runs the earlier build. Only releases before 21020fdc needed that.
- `served` [once failed](checks/promises-after-the-last-fixes.md) because healing reset the connections under the spell's last writes. Healing now waits for a second. The same writes are judged.
