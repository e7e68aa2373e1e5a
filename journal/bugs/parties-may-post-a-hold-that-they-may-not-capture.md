# A party could post a hold that it could not capture from

**Status: fixed.**

**Found by** an independent check of parties.

**How it showed.** Once a fee to another's account had been captured, a party's capture of its own leg got `NOT_OWNER`, but its post applied.

**Cause.** A resolve checked the legs that remained, and an adjustment all the legs.

**Fix.** Both go through `findHoldToChange`, and `rightToChange` chooses the legs. From version 8 those are all the legs, so rights do not depend on earlier captures.

**Test.** `TestAPartysRightsToAHoldDoNotDependOnEarlierCaptures`.

**Cost.** A party that relied on that post now gets `NOT_OWNER`.
