# One unreadable old object stops all backups after `archive repair`

**Status: open.** Found by an independent check of the operator's tools.

**How it shows.** The bucket refuses to read one retained segment. The operator runs `archive repair`. No later payment is archived, and nothing expires, until that object is readable or deleted. Status reports the stall.

**Cause.** A repair sets the progress to zero, and batches go in order. `Archive.store` replaces only an object that is missing or damaged, so the first batch fails for ever.

**Why it is not fixed.** No fix was built. To replace an unreadable object could overwrite another branch's descriptor, and would rewrite sound objects in any outage of reads.
The fix to try is to keep a repair's progress apart from that of new uploads, as the audit does. That changes the replicated state.

**Test.** `TestARepairBesideAnUnreadableObjectStopsNoBackup`, in `internal/replica/archiver`, is expected to fail.

**Cost.** None, since nothing has changed.
