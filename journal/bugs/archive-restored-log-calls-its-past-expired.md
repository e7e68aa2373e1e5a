# A log that had just been restored said that its archived history had expired

**Status: fixed.**

**How it showed.** An independent check read old history half a second after a restored cluster had begun to serve. Four reads failed as `EXPIRED`, although the bucket had every record.
A reader that believes that answer skips those records. If the bucket had refused uploads, the answer would have lasted.

**Cause.** The object `logs/LOG` leads from a restored log to its predecessor's history, and the first upload writes it. Until then, the check that the bucket is the right one was skipped, and the empty archive was believed.

**Fix.** Nothing is concluded from an absence until the log has recorded its archive's mark. Until then such reads fail as `NOT_READY`.

**Test.** `TestAnArchiveThatHasNotBegunProvesNoAbsence` in `internal/archive/history`.

**Cost.** Until an archive's first upload is verified, a read of history that really is gone gets `NOT_READY` too.
