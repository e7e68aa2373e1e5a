# At cluster version 5, history that a bucket has lost can expire

**Status: open.** It remains of [a bug that version 6 fixes](archive-history-expires-before-a-loss-is-noticed.md).

**How it shows.** A bucket loses objects, or goes back to an older copy. History that expires before an audit notices has no copy left.

**Cause.** Expiry goes by the progress in the log, which says what the bucket held at the upload.

**Why it is not fixed.** Expiry is part of the replicated state, so at version 5 it must follow the same rule as in e27a0155. Finalise version 6, and keep the bucket's versioning on.

**Test.** `TestNothingExpiresThatABucketHasJustLostBeforeVersion6`, in `internal/replica/archiver`, is expected to fail.

**Cost.** None, since nothing has changed.
