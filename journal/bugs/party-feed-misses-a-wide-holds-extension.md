# A party was not told that a wide hold was extended

**Status: fixed.**

**Found by** an independent check of the fixes to holds and parties.

**How it showed.** At version 8, another client extended a hold of nine legs. Neither the payer's feed nor its statement had that record.

**Cause.** The fix for wide holds listed only the changed legs, and an extension changes none.

**Fix.** An extension concerns every leg, so its record lists them all, and it is charged for them.

**Test.** `TestAPartyFollowsAWideHold` in `internal/server`.

**Cost.** An extension stores as much as at version 7.

A party whose legs are all spent still sees no extension in its log, since that touches none of its accounts. The manual promises it only the ending, and `GetHold` has the deadline.
