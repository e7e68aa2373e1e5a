# `ReadLog` returned a log that lacked writes which had been acknowledged before the call

**Status: fixed.**

**How it showed.** With no fault, 49 of 50 reads that followed a receipt stopped short of it, although the page had room.

**Cause.** `ReadLog` gave whatever a second replica had confirmed, and took no read index. The documents admitted the lag, and neither checker held pages to P2.

**Fix.** `ReadLog` and the batch stream's read of history first make a linearizable read, and then wait until the records up to that position, or a full page of them, are confirmed.
A page no longer stops at the end of a segment either. `Tail` claims no end, and does not wait: the Go client says so with the new field `follow`. `ledgerlog tail` without `--follow`
already read up to a linearizable position. The second checker now checks pages of `ReadLog`.

**Test.** `TestAPageNeverStopsShortOfAnAcknowledgedWrite`.

**Cost.** Each call takes a read index, so it needs the primary. A call that reaches recent writes waits for the next beacons, 0.1 to 0.3 s. It fails as `NOT_READY` if no second replica confirms
the records in 2 s. The `Tail` of a Go client of an earlier build pays the same.
