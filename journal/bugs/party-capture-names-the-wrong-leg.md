# A party's record of a wide hold's capture had the index of another leg

**Status: fixed.**

**Found by** an independent check of the fixes to holds and parties.

**How it showed.** A party sees a hold with only its own legs, numbered from 0. A partial record kept the true index, which named another leg there, and told how many hidden legs came first.

**Cause.** A partial record lacks the other legs, so redaction could not count the party's.

**Fix.** In a record that a party sees only in part, a change's `leg` is always an index into that record's own `remainder.legs`. If the remainder is partial, the accounts there identify the leg.
The index in the redacted hold cannot be given, since the hold may have expired. The check's script looks the index up in the hold, so it passes only because the party's leg comes first.

**Test.** `TestAPartyFollowsAWideHold` in `internal/server`.

**Cost.** A party that tracks each leg must match a partial record by its accounts and `hold_legs`.
