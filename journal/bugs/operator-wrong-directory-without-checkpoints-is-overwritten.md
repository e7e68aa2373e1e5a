# A directory of another log that has lost its checkpoints is taken for blank, and overwritten

**Status: fixed.** Found by an independent check of the core. It is related to [a wrong directory that is refused too late](operator-wrong-directory-is-changed.md).

**How it showed.** A replica was started on a directory of another log that lacked `checkpoints/`, or that was in the middle of a copy. It was not refused. The replica rebuilt into it, which
deletes the other log's segments and write-ahead log. If that directory was the last of its log, its writes are gone. No tool reads such a directory as it is, and `salvage` says that it holds no log.
But its history is still in the files, and a lost `checkpoints/` might be put back.

**Cause.** The checks of the log's id take the id from the disk's roster. A roster is in a checkpoint, or in a write-ahead log that begins at entry 1. With neither, the checks were skipped.

**First fix.** A disk that had been seated went by the file `WATERMARKED`, or by a field of the hard state if it was vouched for. That missed a disk in mid-copy, a disk of an earlier release, and peers that answered late.

**Fix.** [Every hard state stores the log's id](../name-the-log-first.md), before the disk takes any file of that log. The replica belongs to that log from its start, so it joins no other, and `init` founds none beside it.
Data that names no log is set aside.

**Test.** `TestADiskOfAnotherLogIsUnchangedEvenIfThePeersAnswerLate` and `TestDataThatNamesNoLogIsSetAsideWhole` in `internal/server/node`, and `TestADirectoryInMidCopyServesOnlyItsOwnLog` in `internal/replica`.

**Cost.** Data that was set aside takes room until an operator deletes it.

**A test had to follow.** `TestAColdStartMendsLogsThatHaveLostTheirFounding` damages the log's id wherever it stands under `wal/`. Once the hard state named the log, that also destroyed the control files of three disks, and the cluster stalled.
The test now spares that file, and so injects the same fault as before.
