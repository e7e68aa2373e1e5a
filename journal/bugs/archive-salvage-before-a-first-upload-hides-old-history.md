# A salvage before a new log's first upload hid all earlier archived history

**Status: fixed.**

**Found by** an independent check of the archive.

**How it showed.** Log A was restored as B, which could not reach the bucket. B was salvaged as C. Statements in C then said that A's history had expired, although it was intact in the same bucket.

**Cause.** C's origin named only B, and B's origin, which would have named A, was never written.

**Fix.** From cluster version 6, the settings keep the whole chain of predecessors, and each origin lists that chain. [Version 5 has no room for it](archive-of-version-5-lacks-changes-between-snapshots.md).

**Test.** `TestOldHistoryIsFoundPastALogThatWasNeverArchived`.

**Cost.** The settings grow by about 20 bytes for each restore or salvage.
