# A party was told for good that an ended hold was open

**Status: fixed.** Found by a review of the design.

**How it showed.** A party's leg was captured in full, and the rest of the hold was then voided, posted or expired. `GetHold` gave the party the hold with no ending, and so with all its money still reserved. Once the hold was archived, the party found no hold at all.

**Cause.** The hold was shown by its original legs, and its ending by the remaining legs. The two records were redacted separately, in two places, and a missing ending means that a hold is open.

**Fix.** `Sight.RedactHold` decides for the pair, for retained history and for the archive. A party that sees a hold sees its ending. If the ending touched none of the party's legs, it has no legs and no memo.

**Tests.** `TestAPartyIsToldTheStateOfAHoldInWhichItsLegIsSpent` and `TestTheArchiveGivesAPartyTheSameHoldsAndLines` in `internal/server`.

**Cost.** The party learns the id and the time of such an ending.
