# A salvaged log still adopted a test copy's bucket, if that copy had skipped

**Status: fixed.** An independent check of [the earlier fix](archive-salvaged-log-adopts-a-test-copys-bucket.md) found it.

**How it showed.** The copy's bucket had a gap where the real log's last segment ended. `backup` and `archive verify` passed, and old reads gave the copy's payments.

**Cause.** Any gap there passed for a pruning, and a lost descriptor for no sign of a branch. Both leave the copy's earlier segments in the bucket.

**Fix.** A bucket with an unknown last signature must have the log's last segment, unless all history through that segment is pruned.

**Test.** `TestASalvagedLogRefusesACopysBucketThatHasNoSegmentAtItsAnchor`, in `internal/replica/archiver`.

**Cost.** A restored log may not know its predecessor's last signature. If just that descriptor is lost before the new log's first upload, the descriptor must be put back, or the log needs a new URL.
