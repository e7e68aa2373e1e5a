# A delayed retry paid twice if retention was lengthened just after the upgrade to version 4

**Status: fixed.** No release had version 4 with this bug.

**How it showed.** An independent check of [the hold on expiry](client-lengthened-window-pays-twice.md) found it. In version 3, the log was idle for longer than `retain_age`, and then its primary changed.
The operator finalised, and lengthened retention. A retry that was sent within the new window, and delayed, paid twice in 3 runs of 3.

**Cause.** Replicas move their horizons during idle time that a new view does not count. Only version 4 records a bound on those horizons, so the hold missed those from version 3.
Our tests ran in one version throughout.

**Fix.** Under a limit on age, the upgrade to version 4 records the end of history as that bound.

**Test.** `TestTheHoldCoversHorizonsFromBeforeTheUpgrade`.

**Cost.** If retention is lengthened within one window of the upgrade, nothing expires until the first operation after the upgrade does, or a limit is lowered.
