# A full bucket could not be pruned

**Status: fixed.**

**How it showed.** An independent check of the archive let the cluster fill a small file system. `archive prune` failed with "no space left on device", and deleted nothing.

**Cause.** A pruning wrote its gap before its first deletion.

**Fix.** A gap only explains a missing descriptor. So a pruning deletes the blobs, writes the gap, and then deletes the descriptors.

**Test.** `TestAFullBucketCanBePruned` in `internal/replica/archiver`.

**Cost.** None.
