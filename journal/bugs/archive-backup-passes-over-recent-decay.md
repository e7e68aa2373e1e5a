# `backup` succeeds for up to a day over decay that no listing shows

**Status: open.**

**Found by** the design of [backups that mean a restore](../a-backup-means-a-restore.md), which left it open.

**How it showed.** One bit of an old object flips, with no change of its size, ETag or time. `backup` succeeds until the scrubber reaches that object, and a restore fails meanwhile.

**Cause.** A backup reads only what is new, changed or due.

**What was tried.** Reading everything, as `archive repair` does, finds the decay: `TestABackupOrARepairSucceedsOnlyIfARestoreWould` shows that for every object. But it reads all retained history in place of under 5%, which is 1.5 hours at 2 TB, and `backup` is the first step of a restore, when the clients are stopped. Nothing cheaper exists: the decayed bucket and a sound one give the same answer to every request but a read of those bytes, and they may decay just after any read.

**Test.** `TestABackupNoticesDecayAtOnce`, which is expected to fail.

**Cost.** None. Run `archive repair` where a backup must be certain, or shorten `scrub_period`.
