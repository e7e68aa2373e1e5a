# An adjustment replaces its hold's row, and a guard is a transaction with more terms

**Status: current.**

## The problem

A hold could only be posted in full. A card's issuer must also increase it, extend it, release a part, and capture it in parts.
A void followed by a new hold leaves a moment in which the money is free, and the second step can be declined.
Likewise, "pay if the balance is low" and "move all above 400" needed a read and then a write, which race with other payments.

A ledger that uses none of this should pay nothing, and an open hold must not take more memory.

## Where the remainders live

| Option | Result |
|---|---|
| A remainder for each leg in every row | Every hold pays for it. |
| A second table of remainders | Every post and expiry searches two tables, and checkpoints, cuts, repairs and the state hash each gain one. |
| Change the row's legs | The row answers retries of the hold, which must find the original body. |
| **End the row, and insert a successor that begins with the remainders** | Chosen. The original row follows unchanged. |

So to the rest of the ledger an adjustment is the end of one hold and the start of another, under the same id. [The list by position](holds-are-written-once.md) stays append-only,
a checkpoint still writes each row once, and the hash has no new case. The successor takes the adjustment's position, so a cut orders holds by deadline and then by their last change.
The price is that an adjustment copies the whole row, however few legs it changes.

## The rules

- **A deadline only moves later.** When clocks are in doubt, a replica reads the hold's deadline, and vouches that a post arrived before it. That stays true only if no
  adjustment in between can shorten the deadline. To end a hold early, finish it.
- **A capture, an increase or an extension obeys [the clocks' rule for posts](../docs/guarantees.md).** Each would otherwise use or revive a hold that has expired. A release or a finish needs no clocks.
  If the log's time passes a deadline that a replica has just read, the replica reads it again, since the hold may have been extended.
- **An extension is checked like a new hold of all that remains,** or a frozen account's money could be kept reserved for ever.
- **A hold in which one account pays and is paid cannot be adjusted.** It reserves only that account's net debit, so a capture of one leg could fail.
- A leg that is spent reserves nothing, and does not keep its accounts from closing.

## Guards

A guarded transaction's terms begin as a transaction's, so it shares the short form, the netting and the holds. A sweep is one more leg, whose amount is in the record's details.
A sweep of nothing is applied and not declined, so that a nightly job needs no special case. The conditions test the state before the transaction, and the sweep the state after the other legs.

## Old readers

The hold's record never changes, so an old reader of `GetHold` or of a cut would see the amounts that the hold began with. Those calls and `Statement` therefore gained `understands`,
and fail at an adjusted hold or a new kind. We did not rewrite the legs to the remainders instead, because an auditor's digest needs the original record.

`moved` is a message, and is set only for the two new kinds. As a repeated field, JSON would show `"moved": []` on every transfer, which reads as "nothing moved".

The hold's reference is left out of a cut's digest. The digest already covers it in the hold's own record, and auditors' programs for resolves stay as they are.

## What the operations cost

`BenchmarkCards` in `internal/execution/statemachine` times the serial path, with a million holds open. One run on a busy machine gave these microseconds:

| A hold and its post | A hold and a finishing capture | A capture in part | A transaction | With a condition | A sweep |
|---|---|---|---|---|---|
| 1.9 | 2.3 | 1.4 | 0.3 | 0.7 | 1.1 |

The accounts of a condition or a sweep have no short form, so execution looks their ids up, and prefetches nothing for them.

## What it costs a ledger that does not use it

An open hold takes the same memory, and a transfer the same bytes. A record in memory has three more fields, which take 32 bytes.
By the budgets, a look-up therefore allocated 462 bytes in the client in place of 430, and 146 at a replica in place of 140.
We guessed that one pointer to the three fields would win that back. It would win nothing, since both objects would stay in their size classes, of 352 and 320 bytes.

A replica's look-up now keeps only the expanded record, and allocates 141 bytes. **The client still allocates 462.** Its `Record` would have to lose 32 bytes, and so hide four or more public fields behind
a pointer that every reader must test. Or the client could decode from its receive buffer, to save about 70 bytes, but records and pages alias that payload. Neither was built.
