# A backup that was written over the same files lost acknowledged writes

**Status: fixed.**

**Found by** [a check of copies](../checks/check-of-copies-and-names.md), and shown again by an independent check of the known issues.

**How it showed.** Five running replicas were backed up with `cp -a`, took 1,000 more payments, and lost power. The backup was copied over them. They served the old log under the same id, without those payments.

**Cause.** A write in place keeps a file's birth time, the control file was renewed only after a minute, and the default watermark went back with the data.

**Fix.** [A stamp in the data directory](../a-stamp-in-the-data-directory.md) is made anew each second, and holds its own birth time. A replica that finds another stamp's contents there counts as a copy. `verify` and `salvage` report it, and `move` passes it on. [The first fix](../a-name-outlasts-a-restore.md), a counter beside the watermark, had three faults.

**Test.** The script `backup-in-place`, `TestAnOverwrittenStampMakesACopyThroughAnyCrash` and `TestNoCrashDuringAStampTakesTheHistory`.

**Cost.** Two syncs a second, off the commit path. Like a watermark, the stamp misses the writes of the last second.
