# Payments cost a plain account no memory, and a record a byte for its writer

**Status: current.**

## The problem

A trial of a clearing day failed: an exchange declined the euros and paid the dollars, a settlement applied 48 of its 50 legs, and no bank could be frozen.
So the ledger needed transactions, [holds](open-holds.md), amendments, a writer on every record, and [cuts](cuts-are-frozen-tables.md).
Plain transfers were to lose under 3%, in time and in memory, and a leg was to cost no more than a transfer.

## What an account gains

An account now has an overdraft that can change, a version, three flags, an amount held, room kept for incoming holds, and a count of holds. That is its *standing*: 48 bytes, where an account took 68.

| Option | A plain account pays | Verdict |
|---|---|---|
| A dense column | 48 bytes: 24 GB for 500 million | Not built |
| A hash table, asked by every transfer | A cache miss for each side | Not built |
| A bitmap in front of that table | A bit, and still a miss among 500 million | Not built |
| **Invert the balance's check word to mark an account that has a standing** | Nothing: a transfer compares that word anyway | Chosen |

No single flipped bit makes or removes the mark. A standing has its own check word, and is part of its account's leaf in the hash tree.
Only amendments are stored in checkpoints. What holds reserve is worked out again from the holds, so the standings need no snapshot.

## The writer

| Option | Bytes, for a name of 12 |
|---|---|
| The name in every record | 13 on a record of 26 to 58 |
| The name wherever it changes | The same, when many clients each send one transfer |
| **An ordinal wherever it changes** | 1 for the first 31 writers, 2 up to 4,095. With one writer, a byte for each block of 32 records. |

In the log, a tag that held until the next tag would have been a bug. The primary joins requests, and a gateway that has yet to execute the upgrade names no writer.
Its request would have taken the name, and the admin's rights, of the request before. So a bit in each operation says whether the tag applies.

## Figures

At c3e27c1a, on an idle machine of 32 cores, among ten million accounts. All are nanoseconds, for three runs.

`BenchmarkApply` at cluster version 5 with UUIDv7 ids, alternately with 02ee93c6, four copies at once, as a mean over three sizes of batch:
**668, 771 and 763 before; 679, 823 and 733 after,** with a writer. The means differ by 1.5%, and the runs by much more. So no loss shows, and a loss of 3% could hide.

`BenchmarkPayments`, for each transfer or leg, with three copies at once:

| | Serial stage, Zipf | Serial stage, uniform | Gateway, Zipf | Bytes of history |
|---|---|---|---|---|
| A transfer | 524, 539, 533 | 666, 679, 677 | 398 to 429 | 26 |
| 1 leg | 830, 906, 906 | 775, 794, 800 | 972 to 995 | 36 |
| 2 legs | 559, 519, 582 | 539, 559, 514 | 514 to 578 | 22 |
| 4 legs | 420, 430, 408 | 495, 448, 506 | 436 to 451 | 16 |
| 50 legs | 349, 348, 336 | 345, 330, 422 | 472 to 488 | 10 |
| A transfer, while 2.4 million holds are open | 857, 821, 925 | 1,051, 1,067, 1,201 | 363 to 381 | 26 |

A leg costs a transfer's time at two legs, and less beyond. **A transaction of one leg misses the aim,** since it pays for an id and a record as a transfer does, and reads its accounts' attributes in the serial stage.
**Millions of open holds slow plain transfers by three fifths,** because four accounts in ten then have a standing to fetch.

## What we got wrong

- **Short transactions were not prefetched at all.** Four legs cost 690 to 840 ns each, and fifty cost 300. A transaction reports its highest ordinals in the field where a transfer has its two accounts, and the prefetch warmed just those two.
  No test could see that. A profile did: the time was in the first real read of each account.
- **Go checks a pointer to a page by loading the page's first byte.** That is a second cache miss for each row. An explicit comparison with nil removes the load.
  It took a hold and its posting from 4.5 to 3.6 µs, in one pair of runs on a busy machine. It did nothing measurable for transfers.

## How it is tested

`TestPaymentsFollowTheModel` holds the machine against a model of 300 lines that uses big integers and stores nothing that it can work out.
A second machine executes the same log in other groups, through crashes, rollbacks and wipes, while a reader looks for half a transaction. It found no bug in 4,000 logs, and it or a directed test catches each of 23 mutants.
It missed two bugs, both about an open hold whose record had expired. The simulator found that a plain look-up denied the hold.
An independent check found that an opening could take the hold's id once its second had closed. The model makes no plain look-ups, and has no dated ids.
