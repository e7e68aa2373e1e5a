# An idle replica closed the connection in place of answering a valid `BatchLookup`

**Status: fixed.** Found by an independent check of the documented limits.

**How it showed.** One look-up of 1,024 captures from holds of 256 legs was charged 298 MB, and the quota of 268 MB evicted its connection.

**Cause.** The whole response was built as protobuf messages, and was charged for those and then for its JSON too.

**Fix.** The response is encoded one record at a time, as a page is. The largest look-up is then charged 235 MB. A wide look-up is charged in full before it waits, and gets `OVERLOADED` if its certificate's other calls leave no room for it.

**Tests.** `TestTheLargestLookupFitsItsFrameAndTheQuota` and `TestWideLookupsBeyondTheQuotaAreRefusedAndCloseNoConnection` in `internal/front/api`. At cluster version 8, the script that first showed the bug makes only small records, so the first test builds the largest itself.
That script still reports a failure, because its `understands` of 7 gets `INVALID` for those partial records. A copy that says 8 and also extends each hold, so that every record has all its legs, fails at a5bef346, and now gets 61 MB from each replica.

**Cost.** A certificate has room for only one of the largest look-ups at a time.
