# A salvaged log adopted a copy of the bucket in which another branch had gone on

**Status: fixed.** An independent check of the archive found it.

**How it showed.** A salvaged cluster was given a test copy's bucket. `backup` and `archive verify` passed, old reads gave the copy's payments, and a confirmed payment was not found.

**Cause.** Copies of a bucket share its mark, and only signatures tell them apart. A new log neither inherited nor checked its predecessor's signatures.

**Fix.** A new log inherits the signatures. It refuses a bucket that another branch has signed last, if that bucket ends before the last segment that the log knows of, or has another in its place.

**Test.** `TestASalvagedLogRefusesACopyOfTheBucketOnlyIfAnotherBranchWentOnThere` fails without the fix.

**Cost.** A few more requests in a new log's first batch. A restored log knows only what its snapshot knew, so it cannot tell a branch that began later.
