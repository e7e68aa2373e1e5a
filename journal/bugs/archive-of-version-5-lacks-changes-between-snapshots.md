# History from before cluster version 6 is restored with its snapshot's settings, and names only its nearest earlier log

**Status: partly fixed.** It ends, for later history, when version 6 is finalised.

**Found by** the tests of two fixes that need version 6.

**How it shows.**

- A restore to a point in an outage or a backlog of the bucket [lacks the changes of settings](archive-restore-undoes-settings-from-before-its-target.md) since the snapshot before that point.
  If such a change shortened retention, ids that had expired only through that change can run, unless a later snapshot is archived.
- A point before a log's first snapshot gets the nearest known limits, which the plan calls unknown.
- A log that is salvaged before its first upload [cannot find the history of earlier logs](archive-salvage-before-a-first-upload-hides-old-history.md), if it no longer holds any segment that they have archived.

**Cause.** Version 5 stores neither the position of a change nor the chain of earlier logs. Its format is released, and replicas of that release must be able to read it.

**What was tried.** Closed ids can be bounded from the snapshot's retention, and a restore now does that. Settings cannot: the next snapshot shows that they changed, but not on which side of the target, nor how often.
Taking the next snapshot's settings would keep the very mistake that an operator restores to undo. So the plan lists each limit that differs from the latest, for the operator to set again.

No fix is possible: a change just before the target and one just after it can leave the same records and the same later snapshot.

The chain is now found by content. Two logs that hold a segment with the same hash share all history through that segment, so the first upload links to the log that has the latest such segment.

**Test.** `TestAChangeOfSettingsInAnOutageIsRestoredBeforeVersion6` is expected to fail. So is `TestARestoreGivesExactlyTheStateAtItsPointBeforeVersion6`, in which a restored log calls an unused id expired that its old log would still have run. `TestOldHistoryIsFoundPastALogThatWasNeverArchivedBeforeVersion6` shows the fix of the chain.

**Cost.** None.
