# One party's captures from a wide hold made other certificates' transfers fail

**Status: fixed.**

**Found by** an independent check of the rules of money.

**How it showed.** About 100 of 120 transfers with a deadline of 1 s were refused or timed out.

**Cause.** The fair shares counted bytes, and an adjustment walked all its hold's legs about ten times, even if it was declined.

**Fix.** A resolve or an adjustment is charged for its hold's legs, in admission and in the window. A capture reads and writes only the accounts of the legs that it changes. See [the decision](../what-an-operation-costs.md).

**Test.** `TestAnAdjustmentOfAWideHoldIsChargedAtItsGatewayAndAtThePrimary`, `TestAWritesSurchargeCountsAgainstItsTenantsShare` and `TestTheWorstOperationOfEachKindIsWithinItsCost`. In the script, all 120 transfers apply.

**Cost.** In a ledger with wide holds, the gateway looks up each hold that a write names, and a hold that is not open is charged as the widest.
