# An earlier Go client's `After` let a forgotten retry in the same call pay again

**Status: fixed.** Found by an independent check, in a cluster at version 7 that had forgotten ids.

**How it showed.** A program with the client of 862f73da called `Submit` with a new id that had `After`, and a forgotten retry that had none. Both were applied. Alone, the retry was refused.

**Cause.** That client sends the least `After` of a call for all its operations, and the replica took the value as a proof for each.

**Fix.** On the batch stream, the `after` of a caller below version 7 proves an id new only in a write of one operation. [The options](../ids-in-doubt.md#an-earlier-clients-after-covers-only-one-operation).

**Tests.** `TestAnEarlierClientsAfterProvesOnlyALoneIDNew`, and `TestEachRequestOfABatchIsJudgedByItsOwnAfter`.

**Cost.** Once a log that has forgotten ids is at version 7, an earlier Go client can batch only recent UUIDv7 ids. It also batches concurrent calls, so such a program must be rebuilt before finalising.
