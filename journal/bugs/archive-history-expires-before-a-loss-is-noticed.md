# History that a bucket has lost can expire from the replicas before the cluster notices

**Status: open.**

**How it showed.** It remained after [the work on lost objects](../absence-in-the-archive.md). The cluster notices a loss within a minute for the newest uploads, at the next snapshot for others, and only at `archive repair` if the bucket is emptied. History that expires meanwhile has no copy left.

**Cause.** Expiry goes by the progress that the log has recorded, and only a later audit lowers that progress.

**Fix to try.** Check each segment in the bucket just before it expires. That narrows the window, but a bucket can still lose an object afterwards, so keep versions or a copy of it.

**Test.** `TestNothingExpiresThatABucketHasJustLost`, in `internal/replica/archiver`, is marked as expected to fail.

**Cost.** None yet.
