# While the bucket hangs, old reads at a front stop other certificates' pages

**Status: open.**

**Found by** an independent check of fronts.

**How it shows.** One certificate had 150 look-ups of an expired id under way. At the front, 114 of another certificate's 208 calls of `ListAccounts` failed, although they need only memory. At a replica, none of 2,295 did.

**Cause.** A replica has separate turns for the archive. A front has one scheduler, `remote.fetches`, with 16 turns and 64 places for slow reads, and one certificate may hold them all.

**Possible fix.** Limit each certificate to a fair share of those places, and never let a slow read keep a turn. No fix has been tried yet.

**Test.** `TestReadsOfAHungBucketStopNoPageOfRetainedHistory` in `internal/front` is expected to fail.
