# A restore to before a log's first snapshot let an expired id pay

**Status: fixed.**

**Found by** an independent check of the archive.

**How it showed.** A log was restored at cluster version 5, and finalised before its first snapshot. After a second restore, an id that would "never run" ran. Another restore kept a version and limits from after its target.

**Cause.** A restore trusted the timeline for history from before the timeline began. The empty log took its terms from the first snapshot.

**Fix.** Where no timeline covers the way to the target, a restore closes those of its records' seconds that the log's next snapshot has closed. The empty log gets the earliest known limits, and the version from before the upgrade. [Limits that version 5 did not archive](archive-of-version-5-lacks-changes-between-snapshots.md) are named as unknown in the plan.

**Test.** `TestAnIDThatARestoreClosedStaysExpiredBeforeTheFirstSnapshot`, `TestARestoreBeforeTheFirstSnapshotUndoesALaterUpgrade` and `TestARestoreGivesTheStateAtItsPointInAnyHistory`.

**Cost.** A restore of version 5 history reads its held records once more, and may refuse ids that expired only by the next snapshot.
