# A restore's plan and export missed the payments that a later log took from a third log

**Status: fixed.**

**Found by** an independent check of the archive.

**How it showed.** Log A was restored at position 4 as B, and at 12 as C. A restore of B undid eight payments and listed none. Nor did a plan say that it undid a finalising.

**Cause.** A later log was counted only from its own fork, although nothing counted its predecessor.

**Fix.** Each later log is counted from the last position that it shares with a log that is already counted. Records that its archive lacks are read from its predecessors. The plan names an undone finalising.

**Test.** `TestARestoreGivesTheStateAtItsPointInAnyHistory`.

**Cost.** A plan lists the archives of each counted log's predecessors.
