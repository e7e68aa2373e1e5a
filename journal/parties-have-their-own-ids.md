# A party is a number in the writer's tag, and has its own space of ids

**Status: current.**

## The problem

A clearing house wants its banks to connect directly. A writer could debit and read any account, and could use up another's id before that bank sent it.

## Ids

| Option | Result |
|---|---|
| An id ends with the party's number | Banks bring their own UUIDs. |
| One key for an id, and a search compares the parties | Banks that all count from 1 would share every key, and each search would read all their records. |
| Hash the party into the id | A UUIDv7 would lose its date, and a record could not show the id that was sent. |
| A secret mask for each party | Kept receipts store keys, so the secret would be replicated state, which a restore and every reader of the archive would need. |
| **The key is the id with a public mask of the party on its low 62 bits, and a search also compares the parties** | Chosen. Party zero keeps its keys, and so pays nothing. |

A party can craft an id with the key of another's, if it knows that id. That costs one read of a record, and changes no answer. The simulator sends such ids.

Every tag of a party spells out its number, for 3 bytes at each change of writer. So a key follows from an entry's or a block's bytes alone, and the lanes that prefetch and index need no table of writers.
Under `retain-ids`, the dates of ids from fast clocks are noted for each party, so one party's clock puts no other's ids in doubt. The first version kept only each party's latest date, and the simulator showed that this doubted more ids than the guarantees allow.

## Owners

An account's row has no spare bits, unless it has no standing: see [Cost](#cost). Owners are a sparse column, with 4 bytes for each account in a page of 4,096 that has any, and 8 bytes for each assignment in a list that checkpoints append to. A ledger without parties has neither.

## Rights

They are checked at execution, after the check for duplicates, so a retry gets its first receipt even after the account has changed hands.
Only the payee may end, free or capture a hold, since the payer has given its word. Only the payer may enlarge or extend it. Each needs that side of every leg, so a party's own record never shows a leg that it may not see.
A party may take as many holds as are still free, which is the dynamic threshold of a switch's shared buffer.

## Reads

Paths and verbs are closed to parties until they are listed. `ledger.Sight` redacts each record, and hides any kind that it does not know. Another's guarded transaction is shown as a plain one, because its conditions show balances.
A party may look up only its own ids, since the answer about an expired id has no legs by which to redact it.

## What an independent check and the simulator found

- An adjustment did not load the legs of an ended hold, which decide whether a party may learn of the ending. A resolve in the same group of entries did load them, so the outcome depended on how a replica grouped its entries.
- Overflow was checked before funds. So a party with no money could find any balance, by bisecting between the two declines. A party's own payers are now checked first, and it can use at most 2^53 of an overdraft. It would need a thousand such accounts to reach an overflow.

## What still shows

Positions show the ledger's volume, and a declined credit shows the payee's state.

## Cost

The goal was at most 5% more than a writer's transfer. All these ran on a busy machine, with a party and a writer in turns. The party owned every account, which is the worst case for the caches.

| Party over writer | Runs |
|---|---|
| Processor time of three replicas and the client in one process, a million accounts, batches of 100 | 0.99, 1.03, 0.97 |
| The same, with one transfer to a call | 1.00, 1.06, 0.96 |
| `BenchmarkParty`: ten million accounts, batches of 100, from the gateway's shortening to the receipts | 1.05 skewed, 1.05 uniform |
| The same, in `Apply` alone | 1.14, 1.13 |

So the goal held for a cluster, and not for the serial lane alone, where the owner's word was one more cache miss of about 35 ns. Huge pages for the owners took that lane from 1.20 and 1.24, and computing keys by words took the third row from 1.08 to 1.18.

We had thought that only a larger row could remove the miss. But a row has 32 bits for the slot of its standing, and most accounts have no standing. So such a row now has a copy of its owner there.
A writer's transfer tests for a standing with one shift, as before. An account with an open hold or an amendment still reads the column, which is prefetched with its standing. That case was not measured.

`BenchmarkParty` now reports the median ratio of adjacent turns, in alternating order, which a busy machine hardly moves. These are three alternating runs.

| Party over writer | The column | The copy in the row (aba8b309) |
|---|---|---|
| In `Apply`, batches of 100, skewed | 1.15, 1.16, 1.18 | 1.00, 1.01, 0.99 |
| The same, uniform | 1.22, 1.26, 1.22 | 1.02, 1.00, 1.02 |
| The same, one transfer to an entry | 1.05, 1.02, 1.03 | 1.01, 1.03, 1.03 |
| From the gateway to the receipts, batches of 100, skewed | 1.08, 1.07, 1.07 | 1.01, 1.02, 0.99 |
| The same, uniform | 1.10, 1.12, 1.12 | 1.03, 1.02, 1.01 |
| The same, one transfer to an entry | 1.08, 1.09, 1.10 | 1.06, 1.07, 1.07 |

The last row is over the goal, by a fraction of a microsecond for each entry, outside the serial lane. We did not trace that.

| Through the Go client, with a million accounts | A writer | A party with all accounts | A party with one |
|---|---|---|---|
| A whole cut | 0.35 s | 0.61 s | 0.40 s |
| A million records of the log | 1.1 s | 2.1 s | 0.13 s |

An assignment takes 0.5 ms, as any write does. A party's page of a cut or of the log is filtered, and not indexed, so a small party's read costs the replica as much as a scan.

## Tests

Parties write and read in a third of the simulator's seeds of payments, and two are among the outside checker's callers. The lab's checker shares their model, but its load has no parties.
