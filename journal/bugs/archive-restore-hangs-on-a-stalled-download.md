# A restore or a verification hung on one stalled response

**Status: fixed.**

**How it showed.** An independent check of the archive stopped one response in mid-body, with the connection open. Neither command had ended after ten minutes.

**Cause.** Only the primary watched for stalls, and only in its own tasks.

**Fix.** Every bucket ends a request that has moved no data for 20 s. A download resumes at its offset, and fails after three stalls in a row. [The decision](../waits-on-a-bucket.md) has the options.

**Test.** `TestAStalledDownloadResumes` and `TestASlowBucketIsAwaited` in `internal/archive/bucket`.

**Cost.** A bucket that takes over 20 s to begin each answer is unusable.
