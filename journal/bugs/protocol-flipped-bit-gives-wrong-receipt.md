# After one flipped bit in the primary's memory, a client was told that a declined payment had been applied

**Status: partly fixed.**

**How it showed.** One bit of a balance flipped at the primary. A client read 4294967296 in an account that had never been paid, and got "applied" for a transfer that the ledger declined.

**The cause.** The accounts had one checksum for all, which only a full pass could check, at a checkpoint or every 30 s. The simulator excused every answer until then.

**The fix.** Each account has check words for its attributes and its balance, and its cell in the table has a parity bit (`internal/ledger/checkword.go`). Every read verifies them.
After a failure no receipt, balance or look-up leaves the replica, no bookmark is written, and the usual repair begins. [The id index](storage-index-flip-hides-payment.md) has checks of its own.
The numeric settings and the counters that schedule checkpoints share one more check word, which is verified before entries are executed. The simulator asked for that one:
a primary with a flipped checkpoint interval kept history that its peers had expired, and so let an operation run past its horizon.
The simulator no longer excuses any answer after a flipped bit.

**The tests** are `TestAFlippedBitInAnAccountGivesNoWrongAnswer` in the simulator, and `TestEveryFlippedBitOfAnAccountIsFoundByItsFirstUse` in `internal/ledger`.

**The cost** is two bytes an account, and one more cache miss for each balance. These are medians on a busy machine, with the checks of the index included in the second row:

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkTransfer`, ten million accounts, uniform and Zipf; five runs | 320 and 246 ns | 341 and 295 ns |
| `BenchmarkApply`, batches of 100 random ids: execution, and prefetch; three runs | 276 and 492 ns | 322 and 580 ns |

## A wrong computation

No check word can find a value that was wrong when the word was computed. Peers found such an error by the running state hash, but only after the answer had left.

**The fix.** Every receipt, balance and look-up now [waits until a second member has computed the same hash](../../docs/storage.md#answers-wait-for-a-second-replica).
The pre-check of old retries uses only confirmed history. The simulator no longer excuses any receipt or look-up.

**The tests** are in `crosscheck_test.go` in the simulator. `TestAWrongComputationGivesNoWrongReceipt` and `TestAWrongComputationGivesNoWrongReadOrRetry` fail without the fix.
`TestOneSoundPeerConfirmsAnswersPromptly` shows that writes go on while three of four followers are hung or wrong. Three mutants undo parts of the fix.

**The cost.**

- *Latency.* A write that enters at the primary, and a read while writes go on, take one more round trip, to the nearest member. With round trips of 4 ms, the slowest write at the primary went from under 6 ms to 8.9 ms,
  and `TestThePrimarySpacesEntriesUnderLoad` allows for that. A write that enters at a follower takes no more round trips, because that follower is the second replica.
- *Messages.* Each result for a follower is sent twice, and each job of execution at the primary adds a request and a reply.
  In `steady` at 30,000 transfers a second, the busiest replica used 0.82 and 0.84 cores, against 0.65 and 0.77 before. The machine was too busy to show the change in latency.
- *Availability.* Answers need two members that execute correctly. If all others are dead, diverged or unable to execute, writes commit and end as unknown. The scripts `corrupt-again-with-one-peer`, `expired-too-soon`
  and `standby-has-no-say` reach such states, in which no quorum is sound.
  So status no longer counts a diverged voter in "k more may fail" (`TestStatusDoesNotCountADivergedVoter`).
- *Protocol.* There are two new messages, and new fields in results and beacons. The messages and early results go only to a peer whose beacon says that it understands them. [Upgrade the primary last.](../../docs/upgrades.md)

**Review.** An independent review found no wrong or lost answer, also with every disk full. It ran an older build beside this one, on real processes. A new primary with only old followers answered
all of 80,000 transfers a second, with a median latency of 62 ms. With one new follower the median at 20,000 a second fell from 66 ms to 7 ms.

## An idle balance

The running hash covered a balance only when a transfer touched it. So a fault that changed an idle balance together with its check word gave a wrong balance, until the next checkpoint.
No better check word can close that: if the ledger's own code makes the wrong change, it also makes the check word.

**The fix** ties every account to what peers compare. The accounts have a hash tree (`internal/ledger/hashtree.go`), and a read adds up the path from its account to the root.
It then compares the root with the root that the last entry left. From cluster version 3, the running hash takes in that root after every entry, and each manifest and bookmark records it.

| The fault changes | What finds it before a balance leaves |
|---|---|
| An account, its check words, and any part of its path below the root | The read's own sums |
| The whole path, as a stray call of the ledger's code would, since the last entry | The read's comparison of the root |
| The same, before or during the last entry | No peer confirms the running hash (version 3) |
| The accounts as they are loaded from a checkpoint, or replayed to a bookmark | The root differs from the manifest's (version 3) |

We did not have a second replica read the same accounts. Every read would then send its ids over a link that commits need.

**The tests.** `TestMoneyThatMovesWithoutAnOperationGivesNoWrongBalance` passes as it stood. `TestAStrayTransferGivesNoWrongBalance` uses a new fault, `transfer`, which moves money by the ledger's own code. The seeds use that fault too,
and no longer excuse any balance. See also `hashtree_test.go` in `internal/ledger`, and `TestAnErrorInTheRestorationOfAccountsGivesNoWrongBalance` in `internal/statemachine`.

**The cost** is cluster version 3, a quarter of a byte for each account, and no message. Each transfer updates ten more words, and each read of an account adds up 32 accounts and about a hundred nodes.
On a very busy machine, with ten million accounts, the medians of three runs of `BenchmarkTransfer` rose from 447 to 564 ns (uniform) and from 441 to 464 ns (Zipf). That is within their noise. `BenchmarkGet` rose from 1.2 to 2.3 µs.

**Review.** An independent review upgraded real processes from both earlier builds to version 3, amid faults, and once with the race detector. Rebuilds, repairs, power cuts and a salvage followed.
No sound replica was taken for a wrong one. But the first row of the table was untrue in two ways, and one gap was known:

- *A wrong id* that passed its check word, as two flipped bits can, made a read call the account unknown. Such a read checked no path.
- *A wrong cell* of the table did the same, if it had two flipped bits or was erased.
- *Wrong attributes of two neighbours could cancel,* such as overdrafts that were off by 5 and by −3, because their hash was linear. It is now mixed, as that of a balance is.

A read that finds no account now checks the ids that it has compared, and a new check word for each 64 cells that it has passed (`internal/ledger/absence.go`). A shard is also checked before it doubles.
`TestTwoFlippedBitsInACellHideNoAccount` passes as it stood. `TestNoChangeToACellHidesItsAccount`, `TestAnErasedCellIsFoundAfterTheTableHasGrown`, `TestTwoFlippedBitsInAnIDHideNoAccount`
and `TestWrongOverdraftsOfNeighboursDoNotCancel` failed before. The check words take a quarter of a byte for each account.

With ten million accounts on a busy machine, the tree and these checks together raise a read of an account from 0.8 to 2.1 µs, and of an unknown id from 0.25 to 0.5 µs. Execution waits for each read, so the largest, of 1,024 ids, holds it up for 2 ms.
All the checks of accounts on this page add 0.3 s of processor time and 26 MiB to [a restart](../cost-of-the-fixes.md#restarts), and added 0.7 s until the tree was built in one pass. The tree is kept at every cluster version, so finalising the upgrade has nothing to build.

## A wrong computation in the table

No path in a tree ordered by ordinals can prove that an id is absent, and each replica's table has its own secret seed, so peers cannot compare tables. If a replica computed a wrong hash as it opened or loaded an account,
every check word matched the wrong cell. That replica's reads then called the account unknown.

**The fix** makes each such computation twice (`internal/ledger/absence.go`). The ids themselves are in the hash tree, which peers confirm.

| The fault | What finds it before "unknown" leaves |
|---|---|
| A wrong hash, ordinal or shard at an insertion, or no insertion | Each new id is hashed again, for a second sum of its shard's cells. A read that finds no account compares the two sums. |
| A cell that is put in the wrong place, or is lost or misplaced as its shard doubles | A search for the cell, as soon as it is written |
| A wrong hash in the read itself | The check of the absence hashes the id again, and now fails if it finds the account. |
| A flipped bit in the seed, which hid every account | A check word for the seed |

**The tests.** `TestAWrongHashAtAnInsertionHidesNoAccount` passes as it stood. It and the five tests after it in `checkword_test.go` each fail without their part of the fix.

**The cost** is one more hash for each account that is opened or loaded, and a second pass over a shard that doubles. With three million accounts on a busy machine, the medians of five runs
to open them, to restore them and to read an unknown id changed by under 4%, which is within their noise. No message, format or state hash changes: 400 seeds gave the same digests as before.

## A wrong computation in the id index

The id index also has a secret seed on each replica, and was worse off than the table. It hashed each id once, and took its checksums from the result. So *one* wrong hash, or a flipped bit
in the seed, hid a payment from that replica's look-ups. The wrong key then went into a file, where the scrubber had nothing to compare it with.

A retry of a hidden payment does not run twice in the ledger. Only that replica executes it again, so no peer confirms the receipt. The replica is outvoted, and its repair indexes the
records after its checkpoint again. `TestAPaymentThatOneIndexHidesDoesNotRunTwice` shows that, and needed no fix.

**The fix** is a majority vote (`internal/storage/idindex/hasher.go`). Each key is computed twice, for an insertion and for a search, and a third time if the two differ. Each computation has its own copy of the seed.
A difference is logged and counted as a repair. If all three differ, the process exits.

**The tests.** `TestAWrongHashInTheIndexHidesNoPayment` in the simulator and `TestOneWrongHashHidesNoID` in `internal/storage/idindex` fail without the fix.

**The cost** is one more hash for each id that is added or searched for. On a busy machine, by the median of five runs, `BenchmarkFindAndAdd` went from 255 to 257 ns for a random id and from 204 to 226 ns for a time-ordered one.
`BenchmarkAddSegment` went from 89 to 93 ns. The runs of each pair overlap. No file or message changes.

## What remains

- Until an upgrade to version 3 is finalised, the last two rows of the table do not hold. Earlier builds must compute the same state hash, so it cannot change sooner.
  `TestAStrayTransferGivesNoWrongBalanceAtTheFirstClusterVersion` shows it, and is expected to fail.
- No peer confirms "unknown account". The same wrong result, computed twice for one id but not when it is read, would still hide its account from one replica's reads.
  `TestTheSameWrongHashComputedTwiceHidesNoAccount` shows it, and is expected to fail. A second replica would have to repeat each such read.
- No peer confirms that an id is absent from history either. The same wrong hash, computed twice, hides a payment from one replica's look-ups. So does one error in a later step, such as the choice
  of a filter's bits or of a page. `TestTheSameWrongHashComputedTwiceHidesNoPayment` and `TestAWrongPlaceInAFilterHidesNoID` show those, and are expected to fail.
  A second replica would have to repeat each look-up, or the scrubber would have to search for every id of history, at one read of the disk each.
- A replica also trusts its own index when it [renews a request's horizon](../../internal/statemachine/gateway.go). So a retry of a hidden payment could run twice, on every replica, if it entered at the replica that hides it,
  and the first copy expired between that renewal and the retry's execution.
  If the retry is inside the duplicate window, it must be delayed for longer than [the grace period](../../docs/guarantees.md#the-duplicate-window). `TestAPaymentThatOneIndexHidesDoesNotRunTwiceAsItExpires` shows it,
  and is expected to fail. `TestAWrongHashInTheIndexRenewsNoHorizon` shows that one wrong hash is not enough. To stop renewing would bring back [the refusals of new writes](client-new-writes-refused-as-stale.md)
  on sound machines. A second replica could confirm the renewal, but only if the forwarded batch named both horizons, which needs a new message.
- An answer can be corrupted after the comparison, while it is read from the state or in the buffers that carry it to the client. No change to the replicas can close that: whatever they compare, the bytes pass through one machine's memory afterwards.
  Only a client that asks two replicas could notice.
- A new record can be corrupted [in the moment before its block's checksum covers it](storage-flip-after-check-reaches-a-tail.md). That replica would serve it until the next checkpoint was compared. This was found by reading the code, and has no test.
