# A restore drill cost the live cluster two voters

**Status: fixed.**

**Found by** an independent check of the archive.

**How it showed.** The drill had its own cluster file, and new certificates from the same authority. Two live replicas, which had once been moved with `member set`, kept losing their primary, and the drill's `init` failed.

**Cause.** The restored log kept the live addresses, which override the cluster file. And a replica treated only another *branch* as a stranger, so its failure detector took another *log's* beacons for its primary's.

**Fix.** A restored or salvaged log inherits no addresses. A sender of another log is a stranger, and neither its beacons nor its clock count.

**Test.** `TestAProcessOfAnotherLogDoesNotPassForAPeer` in `internal/replica`, and `TestASecondRestoreTakesThePresentFromTheLaterLogAndNamesItsPayments` in its package `archiver`.

**Cost.** The cluster files must be up to date before a restore or a salvage.
