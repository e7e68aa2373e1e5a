# One certificate's look-ups of wide transactions took a replica to 2.4 GB

**Status: fixed.** [A check of the client port](../checks/check-of-payments-and-the-client-port.md) found it.

**How it showed.** For 15 s, 48 callers with one certificate sent `BatchLookup` as JSON, each for 1,024 ids of a transaction with 256 legs, and read no response. The replica's resident memory peaked at 2.4 GB. The quota is 256 MiB.

**Cause.** Each call was charged 64 MiB for its messages, which evicted an earlier call and cancelled that call's charge. But eviction only closes a connection. The evicted call went on building and encoding its response, so any number did so at once.

**Fix.** A certificate's wide responses take turns, from the building of their messages to the end of their encoding. A call that waits is charged for its records, and ends when it is evicted. An encoded response is charged only for its bytes.
The same load now peaks at 0.66 GB, which includes garbage and the replica's own 45 MB.

**Tests.** `TestACertificateEncodesOneWideLookupAtATime` and `TestAnEncodedLookupIsChargedOnlyForItsBytes`, in `internal/front/api`, fail without the fix.

**Cost.** One certificate's wide look-ups are encoded on one processor. Look-ups of plain transfers take no turns.

**Not covered.** Records that the replica is still searching for are bounded by their number, 32,768, and not by the quota. Other valid requests of one certificate can still keep the processors busy.
