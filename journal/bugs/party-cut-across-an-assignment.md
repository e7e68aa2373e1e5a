# A party's cut was inconsistent if an account was assigned between its pages

**Status: fixed.**

**Found by** an independent check of the fixes to holds and parties.

**How it showed.** An account had money held, and the cut had no open hold. No page failed.

**Cause.** Each page was filtered by the owners at its own call.

**Fix.** A party's page token carries its ownership, and the check that ends a feed also fails the page, with `REASSIGNED`. An account that was opened after the cut does not count.

**Test.** `TestAPartysCutFailsIfAnAssignmentComesBetweenItsPages` in `internal/server`. The check's script now stops at that failure, which it did not expect.

**Cost.** A replica of a5bef346 refuses such a token, so during the upgrade a party may have to begin a cut again.
