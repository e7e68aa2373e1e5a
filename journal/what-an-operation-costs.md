# An operation costs its size, plus a surcharge for the legs of its hold

**Status: current.**

## The problem

Admission, the window and the headroom measured work in bytes of log. But a capture of 45 bytes ended and reopened its whole hold, and stored all
its legs. With 256 legs that took 75 µs and 4 to 5 KB. Independent checks showed one client [stopping others' payments](bugs/limits-captures-from-wide-holds-stop-other-clients-payments.md),
[filling every disk](bugs/storage-adjustments-fill-every-disk-and-stall-the-cluster.md), and [keeping a rebuild from ending](bugs/limits-captures-outrun-a-rebuild-for-ever.md).

## What an adjustment stores

a5bef346 promised that each adjustment's record has all its hold's legs, before and after. The digest of a cut covers those fields, and Go's `Remainder.Ended` reads them.

| Option | Verdict |
|---|---|
| Keep the record, and only charge for it | History still grows up to a hundred times as fast as the log, and a rebuild must outrun that. |
| Store changes, and rebuild the full record when it is read | A read would walk back through all the hold's adjustments, which retention may have dropped. The archive has no table of holds. |
| List only the changed legs, always | Every reader of adjustments would have to be upgraded, to save nothing on a hold of one leg. |
| **List only the changed legs if the hold is wide and stays open** | Chosen. |

Only the chosen option was built. "Wide" is more than eight legs. Eight legs take 115 bytes with amounts of six bytes, and at most 224, so such a record stays within a few times its
operation. A program whose holds are no wider sees no change. For a wider hold, a reader that says it understands 7 gets `INVALID` at that record, as it does at an unknown kind:
given a short list, it would take the wrong leg for a change, or the hold for ended. Those users gain 17 bytes a capture in place of 3,973.

The record that ends a hold lists all the legs. That happens once, and the hold's own bytes have paid for it. So a partial record always means that the hold is open, and no
reader of endings changed. The digest's recipe did not change either. An extension lists every leg, and is charged so. At first it listed only the changed ones, and [parties missed it](bugs/party-feed-misses-a-wide-holds-extension.md).

## What it touches

The row of a hold stays immutable, because snapshots share it. So an adjustment still decodes and copies the row, but a capture or a release reads and writes only the changed legs' accounts.
That needs no rule of version 8, and the transcript of version 7 shows that it changes no result. An extension must check every account.

Nanoseconds, in three alternating runs, with all accounts in the cache (`BenchmarkAdjust` repeats the first two rows):

| Operation | 1 leg: a5bef346, now | 8 legs | 256 legs |
|---|---|---|---|
| Capture | 604-744, 449-489 | 1,989-3,007, 747-873 | 71,696-81,387, 7,863-11,061 |
| Increase | 552-846, 512-685 | 3,182-3,554, 980-1,239 | 74,651-86,852, 18,835-21,574 |
| Extension | 890-1,159, 687-730 | 3,063-3,645, 1,319-1,568 | 66,931-93,541, 19,894-30,677 |
| A hold and its void | 344-470, 399-492 | 2,187-2,214, 1,445-2,165 | 45,067-80,321, 55,764-71,530 |

## What is charged

Every kind costs time and disk in proportion to its size in the log, except a resolve and an adjustment. A guarded transaction names its sweep's and its conditions' accounts by their
ids, which pays for them. An entry's own size bounds its expiries, and cuts have a pause. `TestTheWorstOperationOfEachKindIsWithinItsCost` checks the bytes stored and the legs taken up, and fails for a kind that it lacks.

`ledger.Surcharge` is the rest: 16 bytes of work and 37 of disk for each leg. The first design had one number for both. But the headroom multiplies by six, so
a batch of captures that stores 0.5 MB would have needed 200 MB of room.

- **The gateway** finds each hold's width without a lock, and sends the surcharge with the batch. While no hold has had more than eight legs it skips the search, and charges for the widest.
- **Admission and the window** add the work to the size. Admission also adds the executed work to the log's length, so that the other gateways do not see a slow cluster.
- **The primary** counts the disk until the voters' measurements show it, and refuses a batch that alone would not fit. At version 7 every adjustment is charged its whole hold.
- **A replica that catches up** knows no surcharges. It pulls only what would fit if every byte named the widest hold.
- **The memory quota** counts every list in a decoded operation.
- **A rebuild** measures history's growth, which at version 8 no longer depends on the width of holds.

A hold that is not open may be on its way, so it counts as the widest that the process has seen. In a ledger with wide holds, that overcharges a retried resolve, and one in the same batch as its hold.
Two things are undercharged: a batch from a gateway of a5bef346, and one that names the first wide hold before its gateway has seen that hold.

## The limit on the bytes of holds

Version 7 also declined holds once their rows took 256 bytes for each that `max_holds` allows, [which nothing showed](bugs/limits-holds-are-declined-far-below-max-holds.md). Reporting that limit would have left `max_holds` untrue.
Removing it would let one party take 20 GB of every replica's memory. So from version 8 it binds parties alone, and counts only their holds.
The write role is trusted to stay within the memory for which the operator chose `max_holds`.
