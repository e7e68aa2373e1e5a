# After one skip, all history retained then expired without being read back

**Status: fixed.** An independent check of the archive found it.

**How it showed.** After an outage and a skip, the bucket returned and the archive was whole. Later a blob from before the outage was damaged. Its segment expired unchecked, so nothing could mend it.

**Cause.** Only a repair or a new URL ended a skip.

**Fix.** From cluster version 6, the first progress that reaches the skipped position ends the skip. An outage commits no progress, so a skip still frees the disks then.

**Test.** `TestASkipEndsOnceTheArchiveHasCaughtUp` fails without the fix.

**Cost.** A second outage needs a second skip. So do objects that stay unreadable while uploads succeed: each skip frees only what is due before the next batch.
