# A party's feed left an ended hold open for good

**Status: fixed.**

**Found by** an independent check of the fixes to holds and parties.

**How it showed.** A party's leg was captured in full, and the rest was voided, posted or expired. The party's last record said that the hold was open.

**Cause.** An ending had only the legs that remained, so it named none of that party's accounts.

**Fix.** From version 8 an ending also stores the spent legs. Their owners see the record in the log, without its memo or any leg. It is no line of their statements. An adjustment that ends its hold already had every leg.
The resolves and expiries of version 7 [need a look-up of their hold](party-feed-lacks-endings-of-version-7.md).

**Test.** `TestAPartyIsToldTheStateOfAHoldInWhichItsLegIsSpent` in `internal/server`, which had demanded that the endings be absent, and its twin for the archive.

**Cost.** Three to nine bytes for each spent leg, once.
