# A look-up with `after` did not notice a cluster that had gone back

**Status: fixed.**

**How it showed.** An independent check of the clients restored snapshots from before a payment. A write with that payment's `after` got `WRONG_LOG`, but `Lookup` and `BatchLookup` said that no operation had had the id.

**Cause.** Only writes, and the Go client, counted `after` as a position that the caller had seen.

**Fix.** Every look-up goes through the one function that checks what its caller has seen, and that function adds `after`.

**Test.** `TestALookUpAfterAPositionThatTheLogLacksIsRefused`.

**Cost.** None.
