# A restore undid changes of settings that were made before its target, during an outage of the bucket

**Status: fixed.**

**Found by** an independent check of the archive.

**How it showed.** During an outage, an operator raised `max-accounts`, and turned retention and `retain-ids` off. A later restore to a payment from that outage had all three old settings.

**Cause.** Only snapshots held settings, and an archive that lags makes a snapshot only of the newest checkpoint.

**Fix.** From cluster version 6, [the state lists each change with its position](../restore-to-a-point.md), and the next segment's descriptor carries that change into the archive. [Version 5 cannot](archive-of-version-5-lacks-changes-between-snapshots.md).

**Test.** `TestAChangeOfSettingsInAnOutageIsRestored` and `TestARestoreGivesTheStateAtItsPointInAnyHistory`.

**Cost.** A manifest grows by about 45 bytes for each change or thinning within retained history.
