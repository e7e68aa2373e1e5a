# Through a front, a reader got no position to rewind to after a restore, and the feed exited

**Status: fixed.**

**Found by** an independent check of the clients.

**How it showed.** The feed read through fronts while the log was restored. Before the fronts were restarted it got a bare `WRONG_LOG`, exited, and kept the undone payments in its database.

**Cause.** The front's own client knew that the log had been restored, but the front passed that on like any other wrong log. A reader must take that for another cluster.

**Fix.** Such a front answers `NOT_READY`, and says that it must be restarted. The reader waits, or moves on, until a server of the new log tells it how far to rewind. Putting the position into the stale front's refusal was rejected: released Go clients would not read it there, and the reader would next ask that front for a log that it cannot serve.

**Test.** `TestAfterARestoreAFrontMakesReadersWaitOrTellsThemHowFarToRewind`.

**Cost.** A reader that has only fronts waits until one is restarted, as the manual demands anyway.
