# Listing a busy payee's holds takes sixty times as long as the manual says

**Status: open.**

**Found by** an independent check of money.

**How it shows.** Many open holds pay one account, which has had a few thousand lines since the newest of them. A page of 100 took about 260 ms for each million holds, where the manual says 4 ms. The answers are right.

**Cause.** `Snapshot.ScanHolds` copies, checksums and decodes every hold that names the account, even once it has a page of newer ones.

**Possible fix.** Scan the groups newest first, and stop once older holds cannot enter the page. No fix has been tried yet.

**Test.** `TestAPageOfABusyPayeesHoldsDecodesFewOfThem` in `internal/execution/ledger` is expected to fail.
