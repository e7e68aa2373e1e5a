# After a failed sync, a restart reads the disk and not the page cache

**Status: current.**

## The problem

A failed sync stops the replica, or restarts it if the disk is full. The next process read its log, synced it, and took it for durable. But Linux marks the pages
of a failed sync clean. They are still read from the cache, and the next sync succeeds without writing them. Direct I/O avoids that, but some file systems lack it,
and ext4 silently ignores it under fscrypt. There, a replica could acknowledge entries that were only in memory.

This was found by reading. Our tests missed it because the in-memory disk kept a failed sync's writes dirty. With that mended, it showed in four places:

| Where | What a power cut took back |
|---|---|
| The log and the hard state (`TestModelWithFailedSyncs`) | What `Open` had reported as durable |
| A resumed copy of a segment or a checkpoint's part (`TestAFailedSyncLeavesNoBlobOnlyInMemory`) | Chunks of a blob that had its final name |
| The watermark (`TestAMarkWhoseSyncFailedIsNotFound`) | The latest mark |
| The simulator, at seed 149 of that day | Two entries for which a voter had spoken: P1 |

Segments, checkpoints and index runs that a replica writes itself were sound: each gets its name only after a successful sync.

On a real ext4, on a loop device that had run out of space, a sync of 4 MiB failed. The file was opened again: all 4 MiB were read back, and a sync succeeded.
After the fix, the read went to the device and failed, which a replica treats as corruption.

## The decision

A file that is written under the name by which it is found again is opened with `vfs.Recovering`, which drops its clean pages from the cache. The restart then sees
what a power cut could have left, and recovery already handles that. The cost is one `fadvise` for each such file, and none for a commit.

| Option not taken | Why |
|---|---|
| Write again whatever was read | The restart cannot tell whether the last write was acknowledged, and a power cut could tear it. |
| Undo the write when the sync fails | The process can die first, and the disk has just refused a write. |
| Demand direct I/O | A file system that ignores the flag does not say so. |

**The limits.** Only Linux has the call. The kernel keeps a page that another process has mapped. A failed sync of a directory is not modelled: ext4 and XFS
keep directories in their journal, and stop taking writes if that fails.
