# A directory of another log was refused only after its write-ahead log and hard state had been rewritten

**Status: partly fixed.**

**How it showed.** A replica was started on a directory from before a new founding. It exited once a quorum had answered its poll, but had by then rewritten files, and the disk was no longer vouched for. No entry was lost.

**Cause.** The label does not name the log, and a replica opens its disk before it can hear its peers.

**Fix.** A disk is vouched for only once its watermark names its log. So if a vouched disk meets a watermark of another log, the two do not belong together,
and the replica refuses to start before it writes anything (`checkSameLog` in `internal/replica/open.go`).

**Test.** `TestAWatermarkKeepsADiskOfAnotherLogUnchanged` in `internal/node`.

**Cost.** If a watermark alone is put back to before a salvage, its replica does not start until an operator moves the watermark aside.

**What remains.** If the machine has no watermark, or the directory was not vouched for, only the peers can tell. The replica then still opens the log for writing first. It loses no entry.
`TestADiskOfAnotherLogIsUnchangedEvenWithNoWatermark` shows that, and is expected to fail. A whole fix must poll the peers before it opens the disk, and go on without their answer at a cold start.
