# After a restore, an id that would "never run" ran, and a payment was made twice

**Status: fixed.**

**Found by** an independent check of the archive.

**How it showed.** A transfer got "id expired", so the client paid with a new id. The cluster was lost, and restored to `latest`. The client sent both attempts again, and both were applied.

**Cause.** Seconds close at checkpoints, and no record shows that. A restore took the closed seconds from its snapshot, and redid only records. So up to an hour of seconds opened again, while the payments that relied on their closing stayed.

**Fix.** Each segment's descriptor has [the changes that came before it](../restore-to-a-point.md), which say how far history had been thinned. The restore reads those segments, and closes the same seconds.
An archive of cluster version 5 has no such changes, so its restore closes every second that retention had allowed to close.

**Test.** `TestAnIDThatExpiredBetweenSnapshotsStaysExpired` covers versions 5 and 6, and an upgrade between the snapshot and the target. `TestARestoreGivesTheStateAtItsPointInAnyHistory` checks random points.

**Cost.** A restore reads once more the history that was thinned since its snapshot.
