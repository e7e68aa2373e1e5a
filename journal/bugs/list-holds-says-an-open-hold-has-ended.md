# `ListHolds` told a party that an open hold had ended

**Status: fixed.**

**Found by** an independent check of the fixes to holds and parties.

**How it showed.** In the Go client and through a front, a hold in which the party's legs were spent had a remainder of zeros, without `partial`.

**Cause.** A page of holds was always packed for a reader of version 7.

**Fix.** It is packed for the request's `understands`, and a front asks for the newest.

**Test.** `TestAPartyFollowsAWideHold` in `internal/server`.

**Cost.** None.
