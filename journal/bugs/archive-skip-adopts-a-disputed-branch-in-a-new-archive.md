# After a skip, a cluster adopted a new archive that it had disputed

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** A test copy began the archive at a URL. The real cluster was given that URL, disputed it, and skipped. Its backup then succeeded, and old reads gave the copy's records.

**Cause.** An audit ignored disputes until the log had verified something, since the log might be an owner that had forgotten the archive.

**Fix.** From cluster version 6, the origin says that its log forgets no archive, so every dispute counts. Otherwise a dispute counts once there has been a skip.

**Test.** `TestASkipAdoptsNoDisputedBranchInANewArchive`, in `internal/replica/archiver`.

**Cost.** At version 5, an owner that returns to a disputed archive and skips before its first batch needs `archive repair`.
