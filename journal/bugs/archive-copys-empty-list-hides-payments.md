# A test copy's empty posting list hid real payments from statements and past balances

**Status: fixed.** An independent check of the archive found the bug.

**How it showed.** A test copy's objects were added to the real bucket, and nothing was overwritten. One of the copy's lists had no posting, since its 16 segments had only declined payments.
Every replica then gave a past balance of 155 for 95, and 30 of a statement's 42 lines. In a unit test, a look-up also said that an applied payment had never run.

**Cause.** An archived list's stamp was compared with the log's record when the first page was fetched. A search of an empty list fetches no page.

**Fix.** The stamp is compared before a list's first answer, whether or not that answer needs a page. Scanning in place of every empty list was rejected, since such a list may be right, and may cover any number of records.

**Test.** `TestOldReadsUseNoEmptyListOfAnotherHistory` in `internal/archive/history`. The case that first showed the bug gives the right answers at three real replicas.

**Cost.** An empty list takes up to four more requests, as any other list does.
