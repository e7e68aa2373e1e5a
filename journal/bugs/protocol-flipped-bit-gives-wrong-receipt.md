# After one flipped bit in the primary's memory, a client was told that a declined payment had been applied

**Status: limit.** What no checksum can cover is [a stated limit](../../docs/guarantees.md#corrupt-memory).

**How it showed.** One bit of a balance flipped at the primary. A client read 4294967296 in an account that had never been paid, and got "applied" for a transfer that the ledger declined.

**The cause.** The accounts had one checksum for all, which only a full pass could check, at a checkpoint or every 30 s. The simulator excused every answer until then.

**The fix.** Each account has check words for its attributes and its balance, and its cell in the table has a parity bit (`internal/execution/ledger/checkword.go`). Every read verifies them.
After a failure no receipt, balance or look-up leaves the replica, no bookmark is written, and the usual repair begins. [The id index](storage-index-flip-hides-payment.md) has checks of its own.
The numeric settings and the counters that schedule checkpoints share one more check word, which is verified before entries are executed. The simulator asked for that one:
a primary with a flipped checkpoint interval kept history that its peers had expired, and so let an operation run past its horizon.
The simulator no longer excuses any answer after a flipped bit.

**The tests** are `TestAFlippedBitInAnAccountGivesNoWrongAnswer` in the simulator, and `TestEveryFlippedBitOfAnAccountIsFoundByItsFirstUse` in `internal/execution/ledger`.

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

**The fix** ties every account to what peers compare. The accounts have a hash tree (`internal/execution/ledger/hashtree.go`), and a read adds up the path from its account to the root.
It then compares the root with the root that the last entry left. From cluster version 3, the running hash takes in that root after every entry, and each manifest and bookmark records it.

| The fault changes | What finds it before a balance leaves |
|---|---|
| An account, its check words, and any part of its path below the root | The read's own sums |
| The whole path, as a stray call of the ledger's code would, since the last entry | The read's comparison of the root |
| The same, before or during the last entry | No peer confirms the running hash (version 3) |
| The accounts as they are loaded from a checkpoint, or replayed to a bookmark | The root differs from the manifest's (version 3) |

We did not have a second replica read the same accounts. Every read would then send its ids over a link that commits need.

**The tests.** `TestMoneyThatMovesWithoutAnOperationGivesNoWrongBalance` passes as it stood. `TestAStrayTransferGivesNoWrongBalance` uses a new fault, `transfer`, which moves money by the ledger's own code. The seeds use that fault too,
and no longer excuse any balance. See also `hashtree_test.go` in `internal/execution/ledger`, and `TestAnErrorInTheRestorationOfAccountsGivesNoWrongBalance` in `internal/execution/statemachine`.

**The cost** is cluster version 3, a quarter of a byte for each account, and no message. Each transfer updates ten more words, and each read of an account adds up 32 accounts and about a hundred nodes.
On a very busy machine, with ten million accounts, the medians of three runs of `BenchmarkTransfer` rose from 447 to 564 ns (uniform) and from 441 to 464 ns (Zipf). That is within their noise. `BenchmarkGet` rose from 1.2 to 2.3 µs.

**Review.** An independent review upgraded real processes from both earlier builds to version 3, amid faults, and once with the race detector. Rebuilds, repairs, power cuts and a salvage followed.
No sound replica was taken for a wrong one. But the first row of the table was untrue in two ways, and one gap was known:

- *A wrong id* that passed its check word, as two flipped bits can, made a read call the account unknown. Such a read checked no path.
- *A wrong cell* of the table did the same, if it had two flipped bits or was erased.
- *Wrong attributes of two neighbours could cancel,* such as overdrafts that were off by 5 and by −3, because their hash was linear. It is now mixed, as that of a balance is.

A read that finds no account now checks the ids that it has compared, and a new check word for each 64 cells that it has passed (`internal/execution/ledger/absence.go`). A shard is also checked before it doubles.
`TestTwoFlippedBitsInACellHideNoAccount` passes as it stood. `TestNoChangeToACellHidesItsAccount`, `TestAnErasedCellIsFoundAfterTheTableHasGrown`, `TestTwoFlippedBitsInAnIDHideNoAccount`
and `TestWrongOverdraftsOfNeighboursDoNotCancel` failed before. The check words take a quarter of a byte for each account.

With ten million accounts on a busy machine, the tree and these checks together raise a read of an account from 0.8 to 2.1 µs, and of an unknown id from 0.25 to 0.5 µs. Execution waits for each read, so the largest, of 1,024 ids, holds it up for 2 ms.
All the checks of accounts on this page add 0.3 s of processor time and 26 MiB to [a restart](../cost-of-the-fixes.md#restarts), and added 0.7 s until the tree was built in one pass. The tree is kept at every cluster version, so finalising the upgrade has nothing to build.

## A wrong computation in the table

No path in a tree ordered by ordinals can prove that an id is absent, and each replica's table has its own secret seed, so peers cannot compare tables. If a replica computed a wrong hash as it opened or loaded an account,
every check word matched the wrong cell. That replica's reads then called the account unknown.

**The fix** makes each such computation twice (`internal/execution/ledger/absence.go`). The ids themselves are in the hash tree, which peers confirm.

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

## A wrong place in the index

One error after the hash, such as in the choice of a filter's bits or of a page, hid a payment too. The builder summed the entries that it meant to write, and never looked at where they went.
This and the next two parts were found by reading the code. The injected faults change only memory at rest, so no seed reaches them.

**The fix** computes each place twice.

| The fault | What finds it |
|---|---|
| A wrong entry, order or page in a new run, or wrong bits in its filters | The builder reads each page back, and checks that a search would find each entry (`internal/storage/idindex/verify.go`). Otherwise the run is discarded, and built again. |
| A compaction starts to read at a wrong page | The page is computed again before the first read. |
| A wrong slot in a memtable | Each key is inserted twice. The second insertion changes nothing unless the first was wrong. |
| Any one error in a search that no peer repeats | A look-up searches again for the ids that it has not found. The renewal of a horizon searches twice. |

**The tests** are the five in `verify_test.go` in `internal/storage/idindex`, and the two in `absence_test.go` in `internal/execution/statemachine`. All fail without the fix.
`TestAWrongPlaceInAFilterHidesNoID` used to erase a word of a finished filter, which no check of the builder can see. It now does so during the build. The old test stays, as `TestAnErasedWordOfAFilterHidesNoID`.

**The cost.** A look-up of an unused id repeats any reads of the disk that the filters do not save. These are medians for each id, on a very busy machine, and the runs of most pairs overlap:

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkFindAndAdd`, random and time-ordered ids; five runs | 412 and 279 ns | 440 and 343 ns |
| `BenchmarkAddSegment`; five runs | 129 ns | 163 ns |
| `BenchmarkAbsence`, a look-up and a renewal; three runs | 847 and 382 ns | 1,004 and 500 ns |

## A new record

A block's checksum was computed from the segment's own bytes, when the block or the group of entries ended. A bit that [flipped in a new record before then](storage-flip-after-check-reaches-a-tail.md) got a valid checksum,
and the replica served that record until the next checkpoint was compared.

**The fix.** Each record is encoded twice, and the checksum is computed from the second encoding alone (`internal/storage/segment/builder.go`). An error in either fails the checksum, and the usual repair begins.

**The test** is `TestABitThatFlipsInANewRecordGetsNoValidChecksum` in `internal/execution/statemachine`, which fails without the fix.

**The cost.** `BenchmarkAppendRecord` went from 105 to 166 ns, by the median of five runs on a very busy machine. `BenchmarkApply`, with batches of 100 random ids and with the fixes of the index, went from 744 to 794 ns, within its noise. No file changes.

## A renewed horizon

A replica trusts its own index when it [renews a request's horizon](client-new-writes-refused-as-stale.md). So a retry of a payment which that index hides can run twice, on every replica, if the first copy expires before the retry is executed.

**Three fixes were built, and none was kept.** Each made sound clusters refuse new writes as stale.

| The attempt | How it failed |
|---|---|
| No renewal at all | Five of the first 700 seeds broke "a sound quorum carries the load". |
| The primary confirms a follower's renewal with its own index, and renews nothing itself | Seeds 48, 188 and 399 failed, although each index kept a second window of expired ids. |
| The same, but the primary still renews its own writes (5c3b3f6b) | It passed the seeds, but only covered followers, and the script `old-retry` had to be weakened. An independent check then ran it on real processes, with idle HTTP/1 connections and no fault. With `retain_size` of 2 MiB, 94 and 65 of about 1,500 new writes were refused, against 13 and 17 before. With a primary of the build before and a window of 60 s, 217 of 40,759 were, against none. |

The third was undone, and its tests were put back. It failed sound machines every day, to narrow a case that needs the same wrong computation twice and a late retry.

Cluster version 5 closes the case, because expiry frees no id and so no horizon is renewed. `TestAPaymentThatOneIndexHidesDoesNotRunTwiceAsItExpires` now passes.

## A peer confirms absence

Computing twice on one machine only moved the gap: the same error twice, or an erased word of a filter, still denied that a payment or an account existed.

**The fix** is the rule that other answers already followed. From cluster version 5, "there is no such id" leaves only after a second member has searched for that id too
(`internal/replica/integrity/absence.go`). The peer's result is only a hint: it names a position or an ordinal, and the replica looks there in its own history or accounts.
It then answers with the missed record and rebuilds that run of its index, or refuses the read and repairs its table of accounts.

| Option not taken | Why |
|---|---|
| More local checks | Each covers the errors that we have thought of. This page added five rounds of them. |
| The scrubber searches for every id | It costs a read of the disk for each id, and the answer is wrong until the scrubber comes. |
| The index is part of the state | It would need one public seed and the same compactions everywhere, and a search could still go wrong. |
| A peer repeats every read | A record that is found carries its own id and checksum, and a balance has its hash tree. Only absence has no evidence. |

**The tests** are `TestTheSameWrongHashComputedTwiceHidesNoPayment`, as it stood, and those in the simulator's `absence_test.go`. Two of the latter replace tests of a lone table and a lone index,
which no peer could help. On five real processes, 32 callers opened 98,276 accounts, and after each read that id and an unused one, through two kills, a pause and a wipe. No answer was wrong or refused.

**The cost** falls only on reads that find nothing: a round trip to the quickest member, and a search there. Such a read is refused if no other member can search within two seconds.
These are three alternating runs of look-ups of unused ids, with five replicas and the client on three cores of a busy machine, and almost no history:

| Callers and ids a call | Before | After |
|---|---|---|
| 1 and 1, median latency | 0.66, 0.57 and 0.54 ms | 0.49, 0.71 and 0.71 ms |
| 64 and 1, thousands of ids a second | 58, 51 and 42 | 53, 33 and 31 |
| 4 and 1,000, millions of ids a second | 2.3, 2.2 and 1.8 | 1.3, 1.1 and 1.3 |

Saturated with transfers alone, the same cluster committed 248, 276 and 254 thousand a second before this section and the next, and 262, 285 and 253 after.
With those look-ups beside the transfers, it committed 234 and 280 before, and 209 and 261 after. No look-up was refused.

The requests share the connection that commits use, and at first [readers could fill it](../checks/check-of-the-wrong-answers.md#readers-could-stall-commits).
So a replica has about 2,048 ids of each kind unanswered at most, and asks again only after twice the usual time for a reply.
A review then showed that this was not enough on one shared link of 1 MiB/s: the window counted ids but not copies, and 5 requests went out 43 times.
Asking only the members that had no copy yet still failed, on the first burst to all of them. Now a request goes to the nearest member, and is hedged to one more at a time. 58 requests then take 58 copies.
At 512 KiB/s the first hedges still came too soon, so the wait also grows with a request's size.

The local checks of absence stay while version 4 is supported. After that, the second search of a look-up and the second hash of an account can go.

## An operation before it is recorded

An operation could be corrupted before either encoding of its record. If the outcome stayed the same, as with a wrong memo or id, a peer confirmed that record.
From version 5 the running hash takes in the bytes of each record, and each receipt's time and its mark as a duplicate. `TestABitThatFlipsInAnOperationBeforeItIsRecordedReachesNoReader` now passes.
By the median of eight runs on a busy machine, `BenchmarkAppendRecord` went from 103 to 109 ns. `BenchmarkApply` varied too much to show a change.

## A request or an answer in passing

This page used to say that only a client which asks two replicas could close this case. That was wrong, and the case was serious. One flipped bit did each of these:

- *In the id of a retry,* anywhere between the socket and the primary's entry, it made a valid new payment. The money moved twice.
- *In the id of a look-up,* it made two replicas agree that the payment did not exist.
- *In an outcome* that was waiting for a peer's hash or for a slow client, it turned "applied" into a decline.

**The fix** is the end-to-end argument (`internal/execution/ledger/transit.go`). Each stage computes its output's checksum before it verifies its input's, so the checks overlap.

| From | To | Covered by | After a flip |
|---|---|---|---|
| The Go client's batch, or another client's decoded call | The entry's hash | A CRC-32C, carried through the short form, the pre-check and the gateway's batch | The batch is refused. A primary whose own queue has changed crashes, before it sends the entry. |
| A receipt, before the running hash takes it in | The packed response | A check word in each receipt | The outcome is unknown, and the client retries. |
| The ids of a read | The packed response | The request's CRC, verified after the search | The read is refused. |
| An account or a record that has been read | The packed response | A digest. A declined record of a look-up is also read again, after the digest. | The read is refused. |
| The packed response | The Go client | A CRC-32C of the request's payload and the response's, from a separate packing | The client drops the connection, and retries. |

**The tests** are `transit_test.go` in `internal/replica` and in `internal/front/api`. The first flips each bit of a retry's id at four stages, at the primary and at a follower. Four mutants undo parts of the fix.

**The cost** is about 30 ns for each operation, at its gateway and off the loop, to check the short form (`BenchmarkChecksumOfLongForm`: 33, 31 and 30 ns on a busy machine). The other checks were not timed by themselves. A receipt is no larger, because its check word takes the place of padding.

## A stock call as it is decoded

A gRPC or JSON call got its first checksum only after it had arrived whole, waited for a decoder, and been decoded and parsed. For a large batch on a slow link, that is seconds.

**The fix** (`internal/front/api/decodetwice.go`) takes a checksum of the body as it is read, and decodes each write and each read of ids twice. The call's checksum comes from one decoding, and its operations from the other.
`TestACallIsRefusedIfItsIDFlipsAsItIsDecoded` flips an id at four moments, in eight methods.

**The cost** falls only on those calls. Parsing a UUID no longer allocates, which wins a part of it back. These are medians of three alternating runs on two cores of a very busy machine, for one transfer:

| | Before | Decoded twice | With fewer allocations |
|---|---|---|---|
| `BenchmarkDecodeTransfer`, protobuf | 2.3 µs, 13 allocations | 3.5 µs, 26 | 2.4 µs, 14 |
| The same, JSON | 6.2 µs, 30 allocations | 11.4 µs, 60 | 9.9 µs, 48 |

In gRPC batches of 500, client and replica together used 4.7, 3.7 and 4.3 µs a transfer before, and 5.1, 5.9 and 5.3 µs after both changes.

## The other fields of the batch stream

The stream's checksums covered only payloads. An independent check found that by reading, and tests then showed what one flipped bit did to the Go client.
In `after`, it let a forgotten id pay twice. In the id of a statement or a cut, it denied that the account or the cut existed. In a response, it gave a wrong position.

**The fix** is one rule (`internal/front/api/transit.go`). Each message has a `fields_checksum` of all its other fields, among them the payload's checksum.
A replica verifies a request when it arrives, and again after its last use.

| A bit flips in | What finds it | Then |
|---|---|---|
| A request, before it is decoded | The check on arrival | The stream ends. A refusal would be unsafe, since a flipped tag may name another write. |
| A write that waits for the window, or for the replica to catch up | `after` and the horizon are read after those waits, and the request is then verified. | It is refused. |
| A read, until its response is encoded | The second check of the request | It is refused. |
| The parsed query for a statement, a past balance, a cut, a page of the log or the archive | The request is parsed again after the read, and the two are compared. | It is refused. |
| A page that waits to be sent: its packed lines, next position or cut's header | A hash from when it was made | It is refused. |
| An encoded response, including a failure | The client's check | The client drops the connection, and retries. |

The field is optional, so either end may be of e27a0155, which ignores it. A replica gives a checksum to a request that has none. Once a stream has carried one, every message must have one,
because a flipped length can hide the checksum together with other fields. A checksum of the frame's bytes would have ended at the decoder, before the waits.

**The tests** are `transit_fields_test.go` in `internal/front/api`, and `TestTheChecksumsCoverEveryField` in `internal/front/streamcodec`, which fills every field by reflection and flips every bit. Seven mutants undo parts of the fix.

**The cost** is five bytes a message, and five small CRCs and a few allocations for each batch. It was not timed.

## A replica's working copies

A request was verified, but the replica computed from copies that nothing covered. A flip in a write's `after` could let a forgotten id pay twice, and one in a look-up's could call that id absent.
A flip in a statement gave the true answer to another question.

**The fix** gives each copy a check word before its source is verified, and verifies the word after the copy's last use.

| A bit flips in | What finds it | Then |
|---|---|---|
| A write's `after`: on the way to the loop, in the pre-check or in the gateway's batch | The primary, on arrival. Each change of the value carries a mismatch on, and at last into the batch's checksum (`internal/replica/gateway/since.go`). | The batch is refused. |
| The same, in the primary's queue | The primary, after it has judged the value | It crashes before it proposes the entry, as for a flipped operation. |
| A look-up's `after` | The reader, as the read ends | The read is refused. |
| An answer's position, after its read has ended | The check of the answer, as it is encoded | The read is refused. |
| A statement's range or anchor, its cursor or sums between steps, or a finished line | Checksums around each step, and after the lines are converted (`internal/archive/history/transit.go`) | The page is refused. |

**The tests** are `TestAWriteWithAFlippedBitInItsSinceDoesNotRun` and `TestALookUpWithAFlippedBitInItsSinceIsRefused` in `internal/replica`, `TestABatchWhoseSinceFlipsInTheQueueIsNotProposed` in its `sequencer`,
`TestAFlippedBitInAStatementGivesNoPage` in `internal/archive/history`, and `TestEveryAfterReachesTheReplicaWithACheckWord` in `internal/front/api`. Five mutants undo parts of the fix.

**The cost** is a few words for each call, and two digests of each line of a statement. It was not timed. No message changes.

## `after` between replicas

A forwarded frame's `after` was bare outside TLS. A check word for it was built for cluster version 6, and held back because its six bytes altered 33 of 100 seeds.
A forward now has one (`internal/replica/gateway/since.go`). The primary verifies it on arrival, and again once the entry is made. At version 7 it is required, and the entry holds each `after`,
so a peer confirms the comparison too. The test is `TestAForwardWithAFlippedBitInItsAfterDoesNotRun`.

## What remains

A checksum protects bytes only from the moment at which it is computed until the moment at which it is verified. What is left lies outside those moments.
Some of it can be fixed, and is [a known issue](api-flipped-bit-changes-a-stock-answer.md).

- **The client's own memory.** An id that flips there is the client's choice, as far as anybody else can tell.
- **A stock gRPC or JSON call before its first checksum, and its response.** Such a call brings no checksum but that of TLS, which ends inside the TLS library. Its bytes are bare in the buffers of TLS and HTTP, and in the RPC library's copy.
  Checksums in those buffers would shorten that time, but the first is always computed from bytes that may already have flipped, and those are then just what a client sends that means the other id.
  So an id that flips there can still pay twice, or be called absent (`TestAnIDThatFlipsBeforeItsFirstChecksumIsAnotherPayment`; `TestACallIsRefusedIfItsIDFlipsAsItIsDecoded` shows the other side). Only the caller can close this gap. The Go client and the command line send and verify checksums, and any gRPC client can, on the batch stream. A unary call can send one in a header, as the Python and Java clients do.
- **A stock call for a statement, a past balance, a cut or a page of the log,** which is decoded only once, as is a stock look-up's `after`. A second decoding would shorten the gap above, and not close it.
- **A value while it is being computed:** a statement's sums and cursor within one step, the cursor within a page of the log or of a cut, and an answer's position until its read ends.
  A flip there gives a wrong page or position. No checksum can end that: a result is one more bit.
  Only a second replica could, by repeating each read of history. That has not been built.
- **A few words of bookkeeping for each call,** such as the flag by which a gateway remembers that an attempt is in doubt. They describe one process's own past, so no peer can compute them again, and a check of them would end in one more such flag.
  At worst a write that has committed is reported as refused. A retry with the same id still pays once, and a look-up still finds the payment.
- **The microseconds between the check of an account or a block and the digest of its copy.** A flip there can give one wrong balance, or one wrong field of a record. It cannot make a look-up call a payment absent or declined.
- **Earlier cluster versions.** A peer on an earlier build computes its own state hash, and searches for nobody. While it may be the only other member that works, asking more of it would stop all answers.
  So the sections from "A peer confirms absence" to "A request or an answer in passing" need version 5, and the hash tree's comparison needs version 3. Once no such build runs, `upgrade finalize` closes both.
  `TestAStrayTransferGivesNoWrongBalanceAtTheFirstClusterVersion` shows the limit, and is expected to fail.
