# After a restore to before the upgrade, a forgotten id could pay again

**Status: fixed.**

**Found by** [an independent check](../checks/ids-posts-and-the-upgrade-to-version-7.md) of version 7. No release had it.

**How it showed.** A restore took the cluster version from its target. So a cluster that had finalised version 7 came back at version 6, which runs a forgotten id, until somebody finalised it again.

**Fix.** The cluster version belongs to the present, like the revocations. A restore raises the new log to the latest version that the archive shows.

**Test.** `TestARestoreToBeforeAnUpgradeKeepsTheVersion`. `TestARestoreGivesTheStateAtItsPointInAnyHistory` now expects that version.

**Cost.** A restore is no longer a way to go back to an older build.
