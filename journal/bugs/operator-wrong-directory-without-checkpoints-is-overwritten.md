# A directory of another log that has lost its checkpoints is taken for blank, and overwritten

**Status: partly fixed.** Found by an independent check of the core. It is related to [a wrong directory that is refused too late](operator-wrong-directory-is-changed.md).

**How it showed.** A replica was started on a directory of another log that lacked `checkpoints/`, or that was in the middle of a copy. It was not refused. The replica rebuilt into it, which
deletes the other log's segments and write-ahead log. If that directory was the last of its log, its writes are gone. No tool reads such a directory as it is, and `salvage` says that it holds no log.
But its history is still in the files, and a lost `checkpoints/` might be put back.

**Cause.** The checks of the log's id take the id from the disk's roster. A roster is in a checkpoint, or in a write-ahead log that begins at entry 1. With neither, the checks were skipped.

**Fix.** Under the default watermark, the file `WATERMARKED` also names the log. A disk that was seated, and whose entries all lack their base, now goes by that file (`logCheck.identify`). It is refused
unchanged if the watermark, or a quorum of the cluster file's members, has another log. A disk of the right log is rebuilt as before.

A replica with a `--watermark` on another device writes no such file. Its hard state names the log instead (`HardState.VouchedLog`), in the same write that marks the disk as vouched for.
The id takes 16 unused bytes of the control block. Earlier releases ignore those bytes and store zeros, so a rollback cannot leave a stale id.

A first attempt wrote `WATERMARKED` under either kind of watermark. It passed the test, but a rollback could leave that file stale, and the extra write altered 12 of 20 simulated runs. The hard state altered none of 40.

**Test.** `TestADiskOfAnotherLogIsUnchangedEvenWithNoCheckpoints` and `TestADiskOfThisLogWithNoCheckpointsIsRebuilt` in `internal/node`, and the two tests there that begin with `TestAVouchedDisk`.

**Cost.** Such a start waits up to a second for its peers.

**What remains.** Such a directory is still overwritten in three cases:

- Neither place names its log. Release e27a0155 wrote the directory last, or its `--watermark` on another device had stopped vouching for it.
- It was in the middle of a copy, or an earlier start had already found the loss. It then counts as blank. `set-aside` leaves the file behind, so on a blank disk the file may name an earlier log, and to trust it would refuse a sound rebuild.
- The watermark does not expose it, and the peers do not answer within that second. `TestADiskOfAnotherLogWithNoCheckpointsIsUnchangedEvenIfThePeersAnswerLate` shows that, and is expected to fail.

A whole fix stores the log's id with every hard state, and lets the protocol refuse a blank disk that names another log. That has not been tried.

**A test had to follow.** `TestAColdStartMendsLogsThatHaveLostTheirFounding` damages the log's id wherever it stands under `wal/`. Once the hard state named the log, that also destroyed the control files of three disks, and the cluster stalled.
The test now spares that file, and so injects the same fault as before.
