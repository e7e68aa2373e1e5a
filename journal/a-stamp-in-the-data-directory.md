# A stamp in the data directory exposes a backup that is written in place

**Status: current.** It replaces [the watermark's counter](a-name-outlasts-a-restore.md).

## The problem

An independent check of cold starts found three faults in that counter:

- [A backup with a corrupt log regained its history](bugs/corrupt-backup-written-in-place-regains-its-history.md), because the counter was consulted after the log had been opened.
- [rsync missed the counter](bugs/rsync-backup-without-the-counter-loses-writes.md), because its name changed each second.
- [Restoring only the watermarks made copies of sound disks](bugs/restored-watermarks-make-sound-disks-copies.md).

The wrong guess behind all three was that the state of one file says what has happened to another directory. Evidence about the data belongs with the data.

## Options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| Take a missing counter for a restore | A watermark that is renamed without its counter would make a copy of a sound disk. |
| Put the committed index in the counter's name, and clear a log that reaches it | `rsync --delete` of the watermarks' device removes that name, so the false alarm stays. |
| Clear a log that is ahead of the restored watermark | Unsafe: the backup of the data may be later than that of the watermark, and still old. |
| Clear a log that was sealed by a clean stop | The false alarm stays after a crash. |
| Refuse to start, so that the operator decides | One restored machine would no longer catch up by itself. |
| `wal/stamp`, which holds its own birth time and is made anew with each watermark | **Chosen.** A restore in place puts an earlier stamp's contents in a later file. |

The stamp extends the control file's binding to the last second, without a sync before any commit. It is read where that binding is, so a start, `verify` and `move` agree, and a hole is judged afterwards.

## The order in which a backup reads

The first stamp held only birth times, and [a backup that read it last passed](bugs/slow-backup-in-place-passes.md). It now holds the watermark too.

| After the restore, the stamp | What exposes the backup |
|---|---|
| Is an earlier one than the last | Its birth time |
| Is the last, read late or skipped by the restore, beside an older log or checkpoint | Its commit |
| Is the last, beside an older hard state | Its view |
| Is the last, beside a log that was read during writes and so has a hole | Its commit, against the old end to which the hole would be mended |
| Was deleted, because the backup's listing lacked it | Nothing. So a replica makes a stamp as it starts, even before it has a watermark. |
| Came with a move, and so has another directory's birth time | Nothing. So that first stamp replaces it, and keeps its view and commit. |
| Is an earlier file itself, which a hard link had kept | Its birth time: a replaced stamp that still has a name is overwritten with the next one. |

An independent check found the last two cases, which lost 100 of 115 and 40 of 55 payments.

We first called a disk that falls short of its stamp a copy. But a damaged last write looks the same. That check found such an original refusing to start because it had hard links, and the simulator's seed 950 found one that was reported as a copy. The disk now counts as gone back.

Stamps no longer follow the watermark's writes. A hung watermark device had stopped them, and an idle replica never repeated one that had failed.

Renewing the stamp while idle was the other option. It costs two syncs a second for ever, and still misses a backup that ends just before a power cut.

## False alarms

- The contents are synced before the rename, so no crash makes them differ from the file. A corrupt stamp fails its checksum, and proves nothing.
- The stamp also holds the birth time of `wal/`, and its own counts only there. `move` copies it like any file, also in a5bef346.
- The view and the commit are durable before the stamp names them, as for a watermark. They hold after a move too. The stamp of another log, as after a salvage, proves nothing.
- A log with proof of damage has lost its history anyway. It can be mended if its old end reaches the stamp.
- A start removes a stamp that is overwritten or not reached, once the control file says what follows from that.
- a5bef346 ignores the file, which stays true. Only a directory that was restored in place under a5bef346 counts as a copy, once, at its next upgrade.

Five replicas went from a5bef346 to this design, back (three of them through a5bef346's `move`), forward again and through a power cut. None counted as a copy.

## Cost

Three alternate runs of 300 writes, on a very busy machine:

| | Runs, in ms |
|---|---|
| A watermark with its counter | 1.60, 1.97, 1.18 |
| A watermark now | 0.64, 0.58, 0.47 |
| A stamp | 2.33, 2.53, 2.88 |

There is one stamp a second, on a lane of its own. Its two syncs are on the data disk, even if the watermark is elsewhere. Their effect on the latency of commits was not measured.
A disk that is too full for another stamp first deletes its last one. If that does not help, it logs a warning.
