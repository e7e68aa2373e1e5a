# Captures from wide holds kept a rebuild from ending on a link of twelve times the log's rate

**Status: fixed.**

**Found by** an independent check of storage.

**How it showed.** With 4,000 captures a second from holds of 128 legs, a copy that should have taken 20 s had not ended after 120 s.

**Cause.** Each record stored all its hold's legs, so history grew 25 times as fast as the log.

**Fix.** From version 8, the record of an adjustment that leaves a hold of more than eight legs open lists only the changed legs. See [the decision](../what-an-operation-costs.md).

The rebuild also cut the measured growth off at three times the log's, which hid the loss from status. It now has no such limit, and [pins its target](../pin-when-following-stalls.md), so the copy ends at version 7 too.

**Test.** `TestTheRecordOfAWideHoldsAdjustmentListsOnlyTheChangedLegs`. In the script, the replica now votes after 3 s.

**Cost.** A reader of those records needs an `understands` of 8. At version 7 the records stay large.
