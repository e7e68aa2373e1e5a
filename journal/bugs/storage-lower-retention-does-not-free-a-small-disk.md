# A replica on a disk barely above its headroom stays full after retention is lowered

**Status: open.** A review of the tests found that two scenarios had come to enlarge that disk just before they demand the recovery.

**How it showed.** In `hostile/barely-enough-disk` and `hostile/no-ballast`, a disk of 80 MB fills, and retention is then lowered to 28 MB. Before version 5, the replica then caught up within 10 s.
Now it stays full, unless its disk grows to about 130 MB. The other replicas serve, and nothing is lost.

**Cause.** Expired ids now leave [kept receipts](../kept-receipts-are-thinned-segments.md), so a checkpoint with 28 MB of history has about 60 MB. `retain_size` does not bound them.
That is not the whole cause: [the old size also failed with UUIDv7 ids](../checks/review-of-the-tests-for-version-5.md), and that was not traced.

**What was tried.** A disk of 115 MB failed too. No fix was built.

**Test.** `TestLowerRetentionAloneFreesASmallDisk` runs both scenarios with their 80 MB, and is expected to fail. The scenarios keep the larger disk, so that their later steps still test the ballast.

**Cost.** None, since nothing has changed.
