# The last writes before a salvage could not be restored to

**Status: fixed.**

**How it showed.** An independent check lost four disks while the archive trailed by ten payments, salvaged the fifth, and backed up. Both logs refused a restore to one of those payments, and the new log pointed to the old one.

**Cause.** A log started from an earlier log's snapshot only for a target at or after the fork. A salvaged log shares more with its predecessor than that predecessor has archived. A time between the old log's last record and the new log's first was refused too.

**Fix.** A log restores every point that one of its own records follows. The search for a time also asks the earlier logs. The old log's refusal names the later log.

**Test.** `TestEveryPointAcrossSalvagesCanBeRestoredFromSomeLog` and `TestTheLastWritesBeforeASalvageCanBeRestoredTo`, in `internal/replica/archiver`.

**Cost.** None.

**The check's own script** stops at its salvage, which now needs `--replaces`. With that flag added, it passes.
