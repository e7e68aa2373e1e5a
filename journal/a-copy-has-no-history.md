# A copy has no history

**Status: current.**

## The problem

Six open bugs lost writes or forked the log, and each fix had only narrowed its case. All six began with old disks that ran under the real log id.
[The proof](a-model-of-forks.md#the-limit) that no rule can stop them assumes that an old disk equals its original. A copy made with `cp` does not: its files have other birth times, which no program can set on Linux.

On real processes at 862f73da, five directories that were put back with their watermarks restarted the cluster without an acknowledged payment. So did three beside two blank ones. A test copy took payments under the real log id.

## The rule

The hard state is stored with the identity of the files that hold it. If a start finds other files, the disk keeps its data and counts as blank, just as one that falls short of its watermark does. The protocol needed no new step.
The verdict and the new identity are stored in one atomic write, so no crash and no restart gives a copy its history back. Only a seat does.

In the model, eight runs with any number of copies hold, across short calls, replaced machines, growth and shrinking. The three runs that trust a copy lose a write in 9 to 13 steps.

## What the identity is

| Option | Exposes | Verdict |
|---|---|---|
| The control file's birth time | `cp`, `rsync`, `tar`, reflinks, `mv` to another file system, a lower layer of overlayfs | The first prototype. Kept, but it missed the next three rows. |
| A new control file at each start, each clean stop, and each minute in which the log stays in one file | `cp -a backup/. data` and `rsync --inplace`, which overwrite a file and keep its birth time | Kept. Each renewal costs two syncs, and a full disk keeps its file. Without the minute's renewal, an independent check lost 2,560 of 3,761 payments by such a restore after a power cut. A busy log is spared it, since it soon recycles its newest file of entries. |
| The birth time of `wal/` | `cp -al`, whose files are the originals | Kept. Such a copy is refused while it shares a file of the log. Before that, starting five of them took the history from five running originals. |
| The birth time of the newest file of entries | `rsync` from a backup of a running replica, which skips a control file that has not changed | Kept. It is read once for each new file. |
| The log's end, stored at a clean stop | An overwrite in place that was interrupted before the control file | Kept. It also exposes damage to the last write. |
| The disk's serial number in sysfs | A volume that was made from a snapshot | Kept for virtio and NVMe. It was tried on one virtio disk and on a made-up sysfs, and on no cloud volume. |
| The device's numbers, or its WWID | The same, for more kinds of disk | Rejected. A reboot renumbers devices, and the kernel builds a WWID by rules that change. Five false alarms at once would stall a restart. |
| The inode number | Some copies on file systems without birth times | Rejected. ext4 reuses a number at once, and some FUSE file systems keep none across a mount. |
| The change time | Every overwrite in place | Rejected. `chown -R` changes it too, and Kubernetes may run that at each mount. |

The rejected rows were argued, and not built.

A field that the stored state lacks binds nothing. So a directory of 862f73da keeps its history, and is bound by its first start. That release stores zeros in those bytes, so a rollback unbinds the directory and a second upgrade binds it again.

The result of a salvage, a restore or a migration has no history to lose, so at first its copies were as good as itself. That was wrong. An independent check founded two clusters on two such copies, and both paid under one log id.
Now a copy takes part in no founding, [unless an original has history in the same log](bugs/stall-one-copy-blocks-a-repeated-init.md). An operator who has carried the result to another machine salvages it again there, which keeps its predecessor and gives it an id of its own.

## Moving a stopped cluster

Copying three directories during a stall used to be the documented cure for full disks, and now stalls the cluster. A flag that says "trust this copy" would bring the bugs back, since it can be given to two copies.
A token that the original issues can be spent twice as well. So `ledgerlog move` needs both directories at once, and is a two-phase commit between them. The cost is that the new disk must be mounted beside the old one.

Retiring the original before the copying was the first plan. Then a new disk that proved too small would have left the replica with no directory to start on. Now the original stays in service until the copy is durable.
The first version retired it in place. The same check then wrote a backup over five retired directories, and lost 1,600 of 2,921 payments. So retiring replaces the control file too.

## What surprised us

Four tests and the outside checker damaged a file by writing a new one in its place. Those disks became copies, so a test could pass for the wrong reason. They now write in place.

## What remains

An image of a whole device keeps every birth time. That is [the limit](../docs/guarantees.md#the-limit), and the fault checkers still reach it: `wal.Rebind` makes a copy pass for its original.
