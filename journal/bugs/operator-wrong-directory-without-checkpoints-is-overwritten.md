# A directory of another log that has lost its checkpoints is taken for blank, and overwritten

**Status: partly fixed.** Found by an independent check of the core. It is related to [a wrong directory that is refused too late](operator-wrong-directory-is-changed.md).

**How it showed.** A replica was started on a directory of another log that lacked `checkpoints/`, or that was in the middle of a copy. It was not refused. The replica rebuilt into it, which
deletes the other log's segments and write-ahead log. If that directory was the last of its log, its writes are gone. No tool reads such a directory as it is, and `salvage` says that it holds no log.
But its history is still in the files, and a lost `checkpoints/` might be put back.

**Cause.** The checks of the log's id take the id from the disk's roster. A roster is in a checkpoint, or in a write-ahead log that begins at entry 1. With neither, the checks were skipped.

**Fix.** Under the default watermark, the file `WATERMARKED` also names the log. A disk that was seated, and whose entries all lack their base, now goes by that file (`logCheck.identify`). It is refused
unchanged if the watermark, or a quorum of the cluster file's members, has another log. A disk of the right log is rebuilt as before.

**Test.** `TestADiskOfAnotherLogIsUnchangedEvenWithNoCheckpoints` and `TestADiskOfThisLogWithNoCheckpointsIsRebuilt` in `internal/node`.

**Cost.** Such a start waits up to a second for its peers.

**What remains.** Such a directory is still overwritten in three cases:

- Its replica had a `--watermark` on another device, and so never wrote `WATERMARKED`. `TestAVouchedDiskOfAnotherLogIsUnchangedEvenWithNoCheckpoints` shows that, and is expected to fail.
- It was in the middle of a copy, or an earlier start had already found the loss. It then counts as blank. `set-aside` leaves the file behind, so on a blank disk the file may name an earlier log, and to trust it would refuse a sound rebuild.
- The watermark does not expose it, and the peers do not answer within that second.

A whole fix stores the log's id with the hard state, and lets the protocol refuse a blank disk that names another log. That changes stored bytes, and has not been tried.
