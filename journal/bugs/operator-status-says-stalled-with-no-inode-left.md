# If every disk has no inode left at all, the verdict of status is not a lack of space

**Status: open.** It is what [the fix for inodes](status-misses-a-lack-of-inodes.md) leaves. It loses no write.

**How it shows.** Status counts no voters, its first line says "stalled", and `no_space` is false. Its advice does name the inodes and the full disks.

**Cause.** A replica with a full disk is no help to a quorum. Status blames space only in a cluster that is otherwise available.

**No fix has been tried.** `no_space` also says that reads are served, so that meaning and the first line's words would have to change.

**Test.** `TestStatusSaysThatSpaceIsShortWhenNoInodeIsLeft`, in `internal/testing/sim`, is expected to fail.
