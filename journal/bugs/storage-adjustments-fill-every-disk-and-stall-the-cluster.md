# Captures from a wide hold filled every disk, and stalled the cluster

**Status: fixed.**

**Found by** an independent check of storage.

**How it showed.** A few batches of 8,000 captures wrote 40 MB of history each. Every disk went from `ok` to `full`, reads failed, and `set retention` could not commit.

**Cause.** The headroom took six times an entry's bytes as its cost, but an adjustment of 50 bytes stored all its hold's legs.

**Fix.** At any version, the primary counts what each resolve and adjustment may store, and refuses a batch that would not fit. A replica that catches up pulls less at a time. From version 8, the record of an adjustment that leaves a hold of more than eight legs open lists only the changed legs. See [the decision](../what-an-operation-costs.md).

**Test.** `TestAWriteWhoseSurchargeDoesNotFitTheDisksIsRefused`, `TestAnEntrysSurchargeMustFit` and `TestAReplicaPullsNoMoreThanItHasRoomToExecute`. The script passes on a cluster that was upgraded from a5bef346 and not finalised.

**Cost.** The charge is an upper bound. At version 7, a full batch of captures from holds of 256 legs gets `NO_SPACE` unless about 80 MB fit.
