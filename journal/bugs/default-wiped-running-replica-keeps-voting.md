# A replica whose data directory was emptied while it ran went on voting, and acknowledged writes into deleted files

**Status: fixed.**

**How it showed.** Thirty seconds after two directories had been emptied, status said that two more replicas might fail. A payment was then acknowledged that only one directory held.

**The cause.** Writes and syncs through an open file succeed after the file has been deleted. The simulator's wipe always kills the process first.

**The fix.** After each sync of entries or of the hard state, the log checks that the file still has a name, so no acknowledgement or vote rests on a deleted file.
With each measurement of free space, about every 0.1 s, the replica checks all the log's files and the path of its control file. It stops if one is gone, and a restart rebuilds it.

**The tests** are `TestALogThatIsDeletedWhileOpenStoresNoPromise` and `TestALogThatIsMovedWhileOpenIsMissed` in `internal/storage/wal`, and the script `wiped.txtar`.

**The cost** is one `fstat` for each sync of the log.

**What remains.** A directory that is moved, and not deleted, is noticed only by the periodic check. Files in `blobs/` that are deleted alone are found by the scrubber, as before.
