# Under captures from wide holds, a rebuild never ended at 24 times the log's rate

**Status: fixed.**

**Found by** an independent check of the limits.

**How it showed.** After ten minutes a copy had fetched 1,155 MiB for a checkpoint of 134 MiB.

**Cause.** That of [storage-captures-outrun-a-rebuild](storage-captures-outrun-a-rebuild.md), with 256 legs.

**Fix.** From version 8, the record of an adjustment that leaves a hold of more than eight legs open lists only the changed legs. See [the decision](../what-an-operation-costs.md).

**Test.** `TestTheRecordOfAWideHoldsAdjustmentListsOnlyTheChangedLegs`. In the script, the replica now votes after 57 s. With holds of one leg, it took 53 s.

**Cost.** A reader of those records needs an `understands` of 8. At version 7 the records stay large.
