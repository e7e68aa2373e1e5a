# `salvage` and `verify` accepted a copy of a directory whose newest log file was cut short

**Status: fixed.**

**How it showed.** It was left over from [the fix for a missing file](operator-salvage-misses-the-newest-log-file.md). A copy that was interrupted within that file looked like a shorter log,
so `salvage` dropped the latest payments without a warning.

**The cause.** The control file named the newest file, but not its size. A first fix stored the size once for each file. That missed a file that grows with each write,
which happens if no prepared file was ready, or if writes are large.

**The fix.** No entry is acknowledged beyond the size that the control file gives. A file that must grow is extended in a large step, by a hole, and the new size is stored
after the write's own sync. So no power cut leaves a file smaller than its recorded size. If the disk has no room for the step, the file grows by the write alone, and that size is stored.

**The tests** are in `internal/storage/wal`: `TestInspectNoticesThatAGrowingFileIsCutShort`, `TestEveryCutOfAGrowingFileIsNoticed`, `TestAFileGrowsByEachWriteIfTheDiskHasNoRoomForMore`,
`TestInspectNoticesThatTheNewestFileIsCutShort`, and the two that cut the power, `TestNoPowerCutWhileAFileGrowsLooksLikeACut` and `TestNoPowerCutDuringOpenLooksLikeAFileCutShort`.
`TestWriteRefusesAndStaysFailed` now has files of one block, because the simulated disk counts a hole as used space, and so its write to a full disk had room.
The simulator's script `stalest-disk` now waits one election timeout before it writes at a restarted replica. It wrote at the instant of the vote, and the new timing left that replica half a millisecond short of having executed its log.

**The cost.** One more sync at most starts, and for each step. A step is as large as the log, from 1 MiB up to `wal_file_size`, so a busy log pays at most once more for each file: for the write that passes the file's end.
The size lies in bytes that were zero, and an earlier build reads a hole as it reads a prepared file. A copy that lacks only the file's unused space is reported too.

**What no check of a directory can show.** A copy may be an exact image of an earlier moment, for example if its control file was copied while the replica ran, or if a replica has since been started on it.
A tool that gives a file its full size, and then copies only its first entries, leaves what looks like a prepared file. (A file with no entry at all [is noticed](operator-salvage-accepts-a-zeroed-log-file.md).) And the rule holds only for entries that this build wrote.

**Review.** An independent review found a false alarm. An earlier build that opened the log and wrote nothing trimmed the file, and left the recorded size as it was. A file that ends exactly with
an entry, in the middle of a block, now counts as trimmed: `TestAFileThatAnEarlierBuildHasTrimmedIsNotCutShort`.

A second review attacked the growth by holes. It cut the power 218 times on ext4, in each of its three modes, by copying a loop device's image between the log's calls, and it filled 14 such disks.
No acknowledged entry was lost, and no cut was falsely reported. Upgrades from bb8dd17 and 5bd3f7e1, with rollbacks, passed the outside check.
But the holes had blinded the lab: its full disk allowed any write within a file's size, and its finite disk did not count a hole's growth. So the log no longer ran out of space there.
`TestAFullDiskRefusesAWriteIntoAHole` and `TestNoFileIsExtendedBeyondAFiniteDisk` in `internal/testing/lab/faultfs` show that it does again.
