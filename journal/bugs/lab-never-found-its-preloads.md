# The lab made a new preload for every run

**Status: fixed.** It affected only the lab.

**How it showed.** Every run with a history waited 20 to 110 s for its preload, and left gigabytes in the cache.

**Cause.** The cache's key has a hash of a tiny preload's files. One of those files names its own inode, so no two hashes were equal.

**Fix.** Only the size of that file counts.

**Test.** `TestTwoPreloadsHaveOneFingerprint`.
