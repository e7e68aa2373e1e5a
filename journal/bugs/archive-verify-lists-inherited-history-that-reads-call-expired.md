# Verification listed history as inherited that it had not read, and that reads called expired

**Status: fixed.**

**How it showed.** An independent check of the archive restored to the middle of a segment, and later pruned only the new log. `archive verify` listed that segment's shared positions as inherited, but reads said that they had expired.

**Cause.** Reads and verification leave out the earlier log's segment that a restore has cut in two. The list of inherited positions did not.

**Fix.** The list ends before that segment. The new log's own copy of those positions is the only one that its reads use, so pruning that copy gives them up.

**Test.** `TestASegmentThatARestoreHasCutIsNotListedAsInherited` in `internal/replica/archiver`.

**Cost.** None.
