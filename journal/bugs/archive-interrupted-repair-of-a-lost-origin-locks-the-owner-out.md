# If the repair of a lost origin failed once, the cluster was refused its own archive for good

**Status: fixed.** An independent check of the archive found it.

**How it showed.** All archived history had expired, the origin was lost, and one request of the repair failed. Every later attempt said that the archive held another branch.

**Cause.** The new origin had a fresh mark, and claimed that the log remembered all that was written under it. The old segments were announced under the old mark.

**Fix.** An origin makes that claim only if the archive has no segments yet. So a second attempt judges as the first did.

**Test.** `TestAnInterruptedRepairOfALostOriginGoesOn` fails without the fix.

**Cost.** One more listing in an archive's first batch.
