# One unreadable old object stopped the backup of all new payments

**Status: fixed.** An independent check of the archive found it.

**How it showed.** The bucket answered 403 for one segment that was due to expire. From then on nothing was uploaded, and `backup` failed.

**Cause.** The uploader reads old history back first, and any error ended its task.

**Fix.** Such an error holds back only expiry, from that segment on. The uploader reports the error whenever it has nothing to upload. A segment of another branch still stops archiving.

**Test.** `TestAnUnreadableOldObjectHoldsBackOnlyItsOwnExpiry` fails without the fix.

**Cost.** Status names the object only between batches, and so not during a backlog.
