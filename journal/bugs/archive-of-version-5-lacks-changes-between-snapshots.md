# History from before cluster version 6 is restored with its snapshot's settings, and names only its nearest earlier log

**Status: partly fixed.** What version 5 did not store is [a stated limit](../../docs/guarantees.md#earlier-releases-archives).

**Found by** the tests of two fixes that need version 6.

**How it shows.**

- A restore to a point in an outage or a backlog of the bucket [lacks the changes of settings](archive-restore-undoes-settings-from-before-its-target.md) since the snapshot before that point.
  If such a change shortened retention, ids that had expired only through that change could run, unless a later snapshot was archived.
- A point before a log's first snapshot gets the nearest known limits, which the plan calls unknown.
- A log that is salvaged before its first upload [cannot find the history of earlier logs](archive-salvage-before-a-first-upload-hides-old-history.md), if it no longer holds any segment that they have archived.

**Cause.** Version 5 stores neither the position of a change nor the chain of earlier logs. Its format is released, and replicas of that release must be able to read it.

**What was tried.** Closed ids can be bounded by the next snapshot. Without one, the snapshot's own retention was the bound, which missed a later change. So a restore that redoes records now closes every second that any retention could have closed. That refuses an unused id from over 10 s before the target, and never runs one that the old log had refused.
Settings cannot be bounded: the next snapshot shows that they changed, but not on which side of the target, nor how often.
Taking the next snapshot's settings would keep the very mistake that an operator restores to undo. So the plan lists each limit that differs from the latest, for the operator to set again.

No fix is possible: a change just before the target and one just after it can leave the same records and the same later snapshot.

The chain is now found by content. Two logs that hold a segment with the same hash share all history through that segment, so the first upload links to the log that has the latest such segment.

**Test.** `TestARestoreTakesItsSnapshotsSettingsBeforeVersion6` and `TestAChangeOfSettingsInAnOutageIsRestored` show the two sides of the limit. `TestARestoreGivesTheStateAtItsPointInAnyHistory` demands the exact state from version 6 on, and before that allows only further refusals. `TestARestoreBeforeVersion6RunsNoIDThatAnUnrecordedChangeHadExpired` shows the last bound. `TestOldHistoryIsFoundPastALogThatWasNeverArchivedBeforeVersion6` shows the fix of the chain.

**Cost.** None.

**Still open.** `TestAChangeOfSettingsInAnOutageOfVersion5IsRestored` is expected to fail.
