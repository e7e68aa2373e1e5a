# An old blob that was refused, or an old object that hung, still stopped all backups

**Status: fixed.** An independent check of [the earlier fix](archive-one-unreadable-old-object-stops-all-backups.md) found it.

**How it showed.** The bucket answered 403 for the blob of one retained segment, or never answered for one descriptor that was due to expire. No later payment was archived.

**Cause.** The audit before a snapshot reads a byte of each recent blob, and any error ended the task. And a read that hung outlasted the 20 s for which the primary lets a task move no data.

**Fix.** That audit asks only whether a blob exists, so a listing now answers for one that cannot be read, as it does for older blobs. Checks of old objects end once they have moved no data for half the primary's limit.
The object then holds back only expiry.

**Test.** `TestAnUnreadableOldObjectStopsNoNewHistoryAndOnlyABackupThatNeedsIt`, in `internal/replica/archiver`.

**Cost.** While an object hangs, each batch begins 10 s late, or 20 s before a snapshot. Nothing expires while every request takes over 10 s. Until a refused blob is due to expire, only `archive verify` names it.

**Since then.** New history is still archived, but [a snapshot that needs the unreadable blob no longer counts](../a-backup-means-a-restore.md).
