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

An account's row has no spare bits. Owners are a sparse column, with 4 bytes for each account in a page of 4,096 that has any, and 8 bytes for each assignment in a list that checkpoints append to. A ledger without parties has neither.

## Rights

They are checked at execution, after the check for duplicates, so a retry gets its first receipt even after the account has changed hands.
Only the payee may end, free or capture a hold, since the payer has given its word. Only the payer may enlarge or extend it. Each needs that side of every leg, so a party's own record never shows a leg that it may not see.
A party may take as many holds as are still free, which is the dynamic threshold of a switch's shared buffer.

## Reads

Paths and verbs are closed to parties until they are listed. `ledger.Sight` redacts each record, and hides any kind that it does not know. Another's guarded transaction is shown as a plain one, because its conditions show balances.
A party may look up only its own ids, since the answer about an expired id has no legs by which to redact it.

## What an independent check and the simulator found

- An adjustment did not load the legs of an ended hold, which decide whether a party may learn of the ending. A resolve in the same group of entries did load them, so the outcome depended on how a replica grouped its entries.
- Overflow was checked before funds. So a party with no money could find any balance, by bisecting between the two declines. A party's own payers are now checked first.

## What still shows

Positions show the ledger's volume, and a declined credit shows the payee's state. A party with an unlimited overdraft can still make a balance overflow.

## Cost

`BenchmarkParty` sends a party's and a writer's transfers in turns to one store, with ten million accounts that the party owns. In batches of 100, a party's transfer takes 10% to 15% longer in `Apply`.
It was 20% to 24% until the owners were given huge pages. The owner's word is one more cache miss.
