# One unreadable old object stopped all uploads after `archive repair`

**Status: fixed.** Found by an independent check of the operator's tools.

**How it showed.** The bucket refused to read one retained segment. The operator ran `archive repair`. No later payment was archived, and nothing expired, until that object was readable or deleted.

**Cause.** A repair set the progress to zero, and batches go in order. `Archive.store` replaces only an object that is missing or damaged, so the first batch failed for ever.

**Fix.** If the bucket still has the end of what the log has verified there, the progress resumes at that end. [The scrubber](../a-backup-means-a-restore.md) reads the older objects beside new uploads. No replicated state has changed.

**Test.** `TestARepairBesideAnUnreadableObjectStopsNoBackup`, in `internal/replica/archiver`.

**Cost.** The repair itself still waits for that object, since a restore needs it. If the archive's end or origin is lost too, batches still go in order from the oldest retained segment.
