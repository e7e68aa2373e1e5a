# A restore to a time kept a change of settings made after that time

**Status: fixed.**

**Found by** an independent check of the archive.

**How it showed.** An operator set a short retention by mistake on a quiet log, and restored to 13 s before that. The restored log had the short retention, and retries got no receipts.

**Cause.** A change of settings takes no position, so several snapshots can share a position. The restore took the last of them.

**Fix.** It takes [the last snapshot that the point includes](archive-prune-breaks-the-restore-to-its-own-time.md). The plan lists each limit that the restore puts back.

**Test.** `TestARestoreToATimeUsesNoLaterSnapshot`.

**Cost.** A time before a log's first snapshot is refused, unless its archive begins at position 1.
