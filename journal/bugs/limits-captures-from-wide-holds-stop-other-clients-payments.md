# One client's captures from wide holds stopped other clients' payments for seconds

**Status: fixed.**

**Found by** an independent check of the limits.

**How it showed.** A quarter of another certificate's transfers failed, and for 3 to 5 s at a time none succeeded.

**Cause.** Flow control counted a capture as 45 bytes, but it took over 60 µs. So the burst allowance admitted over four seconds of execution.

**Fix.** A resolve or an adjustment is charged for its hold's legs, in admission and in the window. A capture reads and writes only the accounts of the legs that it changes. See [the decision](../what-an-operation-costs.md).

**Test.** `TestAnAdjustmentOfAWideHoldIsChargedAtItsGatewayAndAtThePrimary`, `TestAWritesSurchargeCountsAgainstItsTenantsShare` and `TestTheWorstOperationOfEachKindIsWithinItsCost`. In the script, none of 1,531 transfers fails, and the slowest takes 0.57 s.

**Cost.** In a ledger with wide holds, the gateway looks up each hold that a write names, and a hold that is not open is charged as the widest.
