# Holds were declined at a quarter of `max_holds`

**Status: fixed.**

**Found by** an independent check of the limits.

**How it showed.** With the longest memo, every hold after 2,368,556 got `TOO_MANY_HOLDS`, while `max_holds` was ten million.

**Cause.** A second limit, on the bytes of all holds, was in no document or report. Adjustments could also grow the rows past that limit.

**Fix.** From version 8 that limit binds only parties, counts only their holds, and is documented. It counts a hold at the largest that adjustments can make it. See [the decision](../what-an-operation-costs.md).

**Test.** `TestOnlyPartiesAreLimitedByTheBytesOfHolds` and `TestAdjustmentsCannotGrowAPartysHoldPastWhatItCounts`. The script needs 32 GB of disk, and was not run again.

**Cost.** Only `max_holds` bounds the memory of the write role's holds. Ten million with the longest memo take about 15 GB.
