# Once a bucket had lost its latest uploads, every backup succeeded and none could be restored

**Status: fixed.**

**How it showed.** An independent check of the archive replaced the bucket with a mirror that was one batch behind. Two more backups succeeded, and a restore then failed on a missing blob. Any one lost blob of retained history, or of kept receipts, had the same effect.

**Cause.** A task compared only the origin's mark, which every older copy shares. A snapshot took for granted all that the log called archived.

**Fix.** An uploader first audits the bucket, and an idle cluster does so once a minute. If something is missing, the primary commits a lower progress. That stops the history from expiring, and ordinary batches upload it again. If the bucket has gone back beyond what is retained, archiving fails until the objects are back, or an operator runs `archive repair`. [The decision](../absence-in-the-archive.md) has the options, and the limits.

**Test.** `TestABucketThatWentBackGetsWhatItLacksAgain`, `TestABackupCanBeRestoredWhicheverObjectWasLostBeforeIt`, `TestNothingExpiresThatABucketIsFoundToLack` and `TestAnIdleClusterAuditsItsBucket` in `internal/replica/archiver`, and `archive_losses.txtar`.

**Cost.** Each snapshot makes one small request for each retained segment, and a loss has all later history read again.
