# Version 7 adds forms to the log and to history, and changes none

**Status: current.** Only the rows marked *built* exist. The others reserve their numbers, so that the new executor and the new operations can be written side by side.
Every size below is arithmetic, unless it names a measurement.

## The problem

Version 7 must make room for a faster executor, for fronts, for parties, and for three new operations. Sealed segments are immutable and stay for years, so every form of record that was ever written needs a decoder for ever.
Version 6 grew by a flag for each fix, and ended with 24. We want the bytes settled once, before anybody writes to them.

## Transfers keep their bytes

| Option | Result |
|---|---|
| A transfer of fixed width, which execution could use in place | 67 bytes with a memo of 32, against 59. Bytes set link load, retention and the time until a rebuilt replica votes, so all three would be 14% worse. |
| Columns for each entry: ids, then ordinals, then amounts | A record would no longer be a copy of its operation's bytes, and old segments would need a second reader. |
| **Today's forms, decoded once into a plan in memory** | Chosen. A prototype on 862f73da gained 24% from the plans, and 77% with all its changes, without changing an entry or a record. |

So one decoder reads the segments of every version, and `legacy` needs only the old rules, the old hashes and the old manifests. A plan is never stored or sent, and is no format.

## The first byte of an element of an entry

| Byte | Meaning | |
|---|---|---|
| 1 to 10 | Today's kinds, and their short forms | built |
| 11 | `Adjust` | built |
| 12, 13 | `Guarded`, and its short form | built |
| 14 | `Assign` | built |
| 15 to 63 | Free | |
| 64 added to any of those | The latest writer's tag holds for this operation | built |
| 0x80 | The runs of `after` that begin an entry | built |
| 0x81 | A note of what two members have [already searched](no-payment-waits-for-anothers-read.md) | built |
| 0x82 to 0xBF | Free for other notes that are no part of an operation's body | |
| 0xC0 and up | A writer's tag | built |

New behaviour is a new kind, and never a new field of an old kind. Then a body has one encoding, which the comparison of retries and the digests of kept receipts rely on.

## Records

Every new kind takes the envelope, which has a length, so code that only skims history passes over it. What execution computed goes in the record's details, and a reader never computes it again.

| Record | Details |
|---|---|
| A resolve or an expiry | The hold's legs, as today, and then its reference if it has one. Old records end after the legs, so they stay valid. |
| `Adjust` | The hold's deadline, each leg with its remainders before and after, and the hold's reference. The operation has the captures. A `HoldEnd` follows if the hold has ended. |
| `Guarded` | The swept amount, or the account whose condition failed. |

The reference is stored again, at up to 65 bytes, because the hold's own record may have expired. Looking it up for each line of a statement would also cost a read.
A hold without a reference pays nothing.

Outcome 24 is "id in doubt". 25 is `EXCEEDS_HOLD`, 26 `HOLD_NOT_ADJUSTABLE`, 27 `CONDITION_FAILED` and 28 `NOT_OWNER`. The batch stream has room for 63.

## Parties and fronts belong to the writer

A writer's row gains a party and a front. The tag that spells out a new writer has five low bits, of which one is used, for an admin. Bit 4 says that a front's name follows (*built*).
Every tag of a party begins with 0xE2, 0 and the party's number (*built*). [Parties](parties-have-their-own-ids.md) weighs the options for their ids. These forms are all built:

- The index's key for a party's id is that id with a mask of the party on its low 62 bits. Party zero is every other role, and keeps today's keys.
- A kept receipt of a party sets the top bit of its outcome, and has the party's number. Old files have no such bit.
- A resolve or an adjustment sets the top bit of its action or flags if the hold's party follows. So kind 15 is not needed.
- An open hold is found by its party and id. The record that ends it has a tag with that party and no writer.
- Accounts and cuts stay in one space, since no party opens or cuts.
- Closed seconds are shared. A second closes only once it has left retention, so that harms no other party. The seconds of forgotten ids from fast clocks are kept for each party.

## Checkpoints and the state hash

| Change | |
|---|---|
| [The hash of every segment](the-log-holds-every-segments-hash.md), and the dates of forgotten ids | built |
| A table `assignments`. A table with no rows is not stored. The remainders of an adjusted hold are [in its row](an-adjustment-replaces-the-row.md). | built |
| The open holds are [a keyed table of rows, and a list of the live positions](holds-are-written-once.md). | built |
| The record of an admin's cut has [one byte of details](an-end-of-day-that-lasts.md), and the list of cuts ends with a bit for each if any has. | built |
| The running hash takes in each block's CRC, so that a record is encoded once and not twice. The prototype gained 9% from that. | built |
| A thinning owes up to four times its bytes, so that it can be [spread over more time](one-background-scheduler.md). | built |
| The hash tree and SHA-256 stay. Dropping the tree gained nothing measurable, and a faster hash of blobs would let clients craft collisions. | |

How an account is laid out in memory is no format, as long as the tables and the tree's sums come out the same.

## Left open

Segments that point into the log's files would save 58 of 137 bytes on disk for each transfer. [A prototype](history-is-still-written-twice.md) saved 47, and is not in the product.
