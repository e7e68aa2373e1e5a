# After a disk was briefly full, one bad bit in a checkpoint made the replica erase its intact log

**Status: fixed.**

**Who found it.** An independent check of storage.

**How it showed.** Three disks were full for three seconds, and later confirmed a payment. Each then got one bad bit in another file of its newest checkpoint, and restarted.
Each discarded its whole log, and the cluster stalled for a write that no disk held.

**Cause.** A full disk trims the log through the newest checkpoint, but the checkpoint before keeps its marker. A start fell back on that one whenever it could be loaded.
No entry attached to it, so opening the log removed them all. Tests showed two more ways into the same loss: a bad bit in the newest manifest, and a crash between an install and the next garbage collection.

**Fix.** A start [falls back only if the disk alone can make the newest checkpoint again](../a-start-never-shortens-the-log.md). Otherwise it keeps the newest, and peers repair that.
The manifest is stored twice. A disk that loses both copies, and with them its log, declares that it has no history.

**Tests.** In the simulator, `TestOneBadBitInTheNewestCheckpointLosesNoWrite`, `TestACrashJustAfterAnInstallAndABadBitEraseNoLog` and `TestADiskThatLosesBothCopiesOfItsManifestClaimsNoHistory`.
`TestAnEmptyMarkerOfAnEarlierReleaseGetsItsCopyOfTheManifest` covers old directories.

The simulator had missed the bug because it counted every corrupt disk as one that may forget. Now no run lets a disk claim history with a log that ends before its own checkpoint.
`TestRandomRunsWithABadBitInEveryNewestCheckpoint` damages all disks at once, outside the fault budget.

**Cost.** Each checkpoint writes its manifest twice, with one more sync.
