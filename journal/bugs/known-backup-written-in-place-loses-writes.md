# A backup that was written over the same files lost acknowledged writes

**Status: fixed.**

**Found by** [a check of copies](../checks/check-of-copies-and-names.md), and shown again by an independent check of the known issues.

**How it showed.** Five running replicas were backed up with `cp -a`, took 1,000 more payments, and lost power. The backup was copied over them. They served the old log under the same id, without those payments.

**Cause.** A write in place keeps a file's birth time, the control file was renewed only after a minute, and the default watermark went back with the data.

**Fix.** An empty file beside the watermark has the watermark's version in its name. A replica that finds the watermark behind that name, or the file made anew, counts as a copy. `verify` and `salvage` report it, and `move` passes it on. [The design](../a-name-outlasts-a-restore.md) has the other options.

**Test.** The script `backup-in-place`, `TestABackupThatIsWrittenOverTheFileIsExposed` and `TestNoFaultButARestoreMakesAFileLookOverwritten`.

**Cost.** A rename and a sync of the directory each second, off the commit path: a watermark's write went from 0.44–0.53 ms to 1.03–1.30 ms on a busy machine. A backup of a running replica's watermark may find that the file has been renamed meanwhile. Like any watermark, this misses the writes of the last second.
