# An account could close beside an open hold

**Status: fixed.**

**Found by** an independent check of the rules of money.

**How it showed.** Once its leg had been captured or released, the account closed, and an increase of that leg got `ACCOUNT_CLOSED`.

**Cause.** A hold counted for an account only while one of the account's legs had a remainder.

**Fix.** A hold that is first adjusted under version 8 counts for all its accounts until it ends, and its row says so. A hold that was adjusted earlier keeps the old rule, since such an account may have closed already.

**Test.** `TestASpentLegOfAnOpenHoldKeepsItsAccountFromClosing`.

**Cost.** `ListHolds` also lists such a hold for the account, which shows why the account cannot close.
