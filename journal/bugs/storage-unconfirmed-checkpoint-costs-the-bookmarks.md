# A replica that was killed just after writing a checkpoint executed a whole interval again

**Status: fixed.**

**Who found it.** [A measurement of cold starts](../a-start-reads-what-it-needs.md).

**How it showed.** All five replicas were killed while they wrote a checkpoint. One reported a damaged segment on a sound disk, loaded its accounts twice, and voted 27 s after the others.

**Cause.** A checkpoint counts only once a second replica has computed it, and so do the bookmarks that follow it. But those bookmarks already overwrote the two files.
The first could leave only a bookmark whose draft had since been renamed, which looked like damage. The second left none.

**Fix.** Until the checkpoint is committed, new bookmarks spare the file of the last usable one.

**Tests.** `TestARestartBeforeAConfirmationStillHasABookmark`.

**Cost.** None.
