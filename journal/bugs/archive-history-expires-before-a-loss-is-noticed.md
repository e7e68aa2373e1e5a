# History that a bucket had lost could expire from the replicas before the cluster noticed

**Status: fixed.** The fix needs cluster version 6.

**How it showed.** It remained after [the work on lost objects](../absence-in-the-archive.md). The cluster noticed a loss within a minute for the newest uploads, at the next snapshot for others, and never for changed bytes.
An emptied bucket stopped uploads, but not expiry. History that expired meanwhile had no copy left.

**Cause.** Expiry went by the progress in the log, which says what the bucket held at the upload, perhaps years before.

**Fix.** Archived history expires only once it is *released*. When segments are due, the next uploader reads their descriptors and whole blobs back. If all are intact, the primary commits a release, which lasts until the next checkpoint.
Otherwise the progress goes back, and ordinary batches mend the bucket. A loss after that reading is like one after expiry, from which only the bucket's own versions or copies protect.
[The decision](../notes-to-the-log-about-the-archive.md) has the options.

**Test.** `TestNothingExpiresThatABucketHasJustLost`, `TestHistoryIsMendedInTheBucketBeforeItExpires` and `TestNothingExpiresWhileTheBucketIsEmpty`, in `internal/replica/archiver`.
`TestArchiveInADirectory` had demanded that archived history expire during an outage, and now demands the opposite.

**Cost.** With retention, each segment is downloaded once more. History may expire one checkpoint later, so a disk holds up to 256 MiB more by default, and a lower limit takes effect just after its change and not with it.
In an outage of the bucket, archived history no longer makes room for new writes, so the disks begin to fill at once. The manual and the forecast in status already said so.
