# A payment finds all that it needs of an account in one row of 16 bytes

**Status: current.**

## The problem

A transfer touched an account's attributes, balance and check word in three arrays, each behind a list of pages too long for the first-level cache.
With holds it also read a slot, and only then the standing that the slot names. A prototype spent 155 of its 345 ns on accounts. Memory for an account was not to grow.

## The options

Bytes for each account, with the spare memory that a snapshot may need. The table that finds an id adds about 18 to each.

| Layout | Bytes | Lines that a transfer misses, for each account |
|---|---|---|
| Before: attributes 32, balance 8, check 2, spare 8, and a slot of 4 once any neighbour has a hold | 50 or 54 | 3, and then a slot |
| Six balances and their checks to a line, copied on write | 53 or 57 | 2, and then a slot |
| Rows of 16, copied on write | 64 | 1 |
| **Rows of 16 that never move, a spare of 8, and attributes of 24** | **48** | **1** |

The first three are arithmetic; only the last was built. Each also has a line of the hash tree.

- A row has the balance, the standing's slot, the currency in 16 bits, the overdraft's length in bits, and a check byte. Comparing the lengths of a debt and an overdraft settles most debits without the attributes.
- **A snapshot gets the copy, and execution keeps the page.** So only balances are copied, and the list of pages is an eighth as long. The snapshot reads live rows as the reader of a seqlock does. A lock would have let a background thread of idle priority hold up execution.
- Attributes keep 31 bits of an overdraft. A larger one goes to a list, which costs 16 bytes unless one of the last 32 large overdrafts is the same. So a ledger in which every account has its own limit above 2³¹ takes 64 bytes, and more than before.
- The checks of a row and of attributes have 8 bits, where they had 16 and 32. Each still finds any one flipped bit. Random garbage passes one time in 256, and is then left to the hash tree and the peers.
- A transfer in short form no longer reads attributes, so it no longer finds a flipped bit there. A read does, and so does the verification every 30 s.

The live heap, in bytes, after opening accounts one by one and then making a quarter as many holds with memos of 32 bytes. A hold's figure includes its accounts' standings.

| | An account | A hold of one leg | Of two legs |
|---|---|---|---|
| Ten million accounts: 862f73da, and now | 71.3, 70.2 | 260, 247 | 396, 254 |
| One million, where the blocks that are allocated ahead show | 78.3, 82.4 | 343, 309 | 544, 376 |

**The second row was a loss.** Each of three arenas allocated its next block of 4 MiB as soon as it began one. It now waits until 1 MiB is left.
`BenchmarkMemory` then gave these bytes, with holds of one leg. [Version 6 keeps a heap](holds-are-written-once.md) that adds 29 bytes to a hold.

| Accounts | 30,000 | 100,000 | 300,000 | 600,000 | 1 million | 1.5 million | 3 million | 10 million |
|---|---|---|---|---|---|---|---|---|
| An account at 862f73da | 74.8 | 129.4 | 120.4 | 92.2 | 78.3 | 83.1 | 77.4 | 71.2 |
| … at 1a9a015a | 72.7 | 84.5 | 96.0 | 85.1 | 78.2 | 76.1 | 72.3 | 68.5 |
| A hold at 862f73da | 295 | 517 | 485 | 387 | 343 | 343 | 301 | 281 |
| … at version 7 | 278 | 497 | 347 | 305 | 277 | 277 | 268 | 263 |

## Are checks of 8 bits enough?

The promise is about one flipped bit, and has the same words as at 862f73da. `TestEveryFlippedBitOfAnAccountIsFoundByItsFirstUse` flips each bit of a row and of the attributes.
Two flipped bits pass a byte's parity one time in 8, where they passed one time in 16 for a balance and in 32 for attributes. But no answer rests on those checks alone.
A read of an account adds it up to the hash tree's root in 64 bits. A wrong outcome changes the state hash. A transfer's ids are mapped back through the table.
So the promise is as wide as before, and we did not widen the checks.

## Tuning

One process alternated the settings from one batch to the next, since separate runs on a busy machine differ by more than these do. Medians of ns an operation, among ten million accounts with Zipf's law:

| | Transfers | `BenchmarkMix` |
|---|---|---|
| Rows three strides of 8 ahead, standings one | 216 | 824 |
| `PREFETCHT1` in place of `T0` | 222 | 972 |
| Rows two strides ahead | 212 | 922 |
| Rows five strides ahead, standings two | 213 | 829 |
| No prefetch of the tree's leaves | 297 | 883 |
| **The tree's second level too** | **206** | **821** |

**Wrong guess: "the leaves are only 2.5 MB, so they are cheap."** A leaf that is not prefetched costs 40 ns. Prefetching the free cells for new holds gained nothing.
Nor did shorter bursts of prefetches: strides of 8, 4, 2 and 1 took 200, 207, 223 and 252 ns for a transfer, and 730, 751, 763 and 800 for the mix.

## Holds

Ending a hold decoded its whole record, and looked the hold up three times. It now checks the row's CRC, decodes only the legs, and keeps the link.
A cell had the hold's id twice, and now has room for a second leg instead.
Due expiries are found by a best-first search of the heap, and loaded 32 at a time. Each had taken about 3.5 µs of serial misses.
A standing's check word is a parity, and no longer its hash, which took four multiplications at each of up to four reads.

A checkpoint verifies a million accounts, and not 16 million. Verifying ten million at each checkpoint took 3% of a replica's time at capacity. The timer still covers all accounts every 30 s.
