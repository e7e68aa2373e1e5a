# A bucket that ignores conditional writes was accepted, and a paused replica then stopped all archiving

**Status: fixed.**

**How it showed.** An independent check of the archive had a proxy remove `If-None-Match`. A late write replaced the archive's origin, and with it the mark.

**Cause.** The probe never tried to create an object that exists.

**Fix.** The probe demands that a second creation fails. The script that first showed the bug takes `set archive` for granted, so it now stops at that refusal.

**Test.** `TestOnlyABucketWithConditionalWritesPassesTheProbe` in `internal/archive`.

**Cost.** `archive repair` refuses such a bucket too.
