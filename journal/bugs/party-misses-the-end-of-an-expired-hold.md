# `GetHold` told a party that a hold did not exist, while its log had the hold's end

**Status: fixed.** Found by [the model of every read](../every-read-against-a-model.md), with seed 2.

**How it showed.** A party's legs of a hold were spent, and the hold ended. Once the hold's record had expired with no archive, `GetHold` gave that party neither record, although the ending was retained.

**Cause.** `Sight.RedactHold` showed such an ending only beside its hold. The log shows it by the spent legs that the ending stores.

**Fix.** `RedactHold` also goes by those legs.

**Test.** `TestAPartyFindsTheEndOfAnExpiredHoldInWhichItsLegWasSpent` in `internal/execution/ledger`.

**Cost.** None.
