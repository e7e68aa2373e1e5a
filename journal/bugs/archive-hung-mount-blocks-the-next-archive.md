# After the archive's mount hung, a new archive got no backup either

**Status: fixed.**

**How it showed.** An independent check of the archive let the mount stop answering, and then set a sound directory as the archive. Backups still failed, and blamed the new directory.

**Cause.** A system call ignores its context. The cancelled job never returned, and each replica runs one job at a time.

**Fix.** Each call to a directory runs on a goroutine of its own, and is abandoned when its context ends. At most about 1,000 such calls to one directory may hang, and further calls fail at once. [The decision](../waits-on-a-bucket.md) has the options.

**Test.** `TestACallThatHangsInADirectoryEndsWithItsContext` and `TestAHungBucketFailsEveryRequestAndTakesFewThreads` in `internal/archive/bucket`.

**Cost.** Reads of a directory copy their bytes once more.
