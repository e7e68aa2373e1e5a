# A test copy's bucket that took the archive's place, at the same URL, was served as the cluster's own

**Status: partly fixed.** The fix needs one segment that was archived at cluster version 6. An independent check of the archive found the bug.

**How it showed.** A test copy went on in its own copy of the bucket, and the real cluster's history expired. The copy was then put at the real archive's URL. Old reads gave the test copy's payments.
If the copy ended where retained history began, `backup` and `archive verify` passed too. A restored log took such a bucket for its predecessor's even at a new URL, if the copy had begun after the restore's snapshot.

**Cause.** The copy has the same mark, and signatures were checked only when an archive began. Readers trusted all that was within the progress.

**Fix.** A bucket must be tied to the replicated state whenever it is used. Either its last signature is one of the log's, or it has the log's *anchor*: the hash of the last segment that the log has archived.

- Each step of an old read confirms that tie, and the mark, after it has read. A check before the read would miss a swap during the read, and would leave foreign objects in the cache.
- Each audit checks the tie before it writes anything. `archive verify` and `archive prune` get the anchor from the cluster.
- A restore gives the new log the last whole segment that it has read as an anchor.

**What is open.** The tie covers a bucket, not each object. If the copy's objects are copied over the real ones, and the real anchor survives, the overwritten segments are served.
A signature in each descriptor was rejected: the log remembers only 256, and a copy may rightly have written a segment from before the fork. A full fix needs a hash tree over all segments, whose root is in the state.

**Test.** `swapped_test.go` and `TestAnotherBranchsCopyOfTheBucketIsRefusedAtTheSameURL` in `internal/replica/archiver`, and the script `archive-of-a-test-copy`, which runs real replicas.
`TestNoOldReadIsServedFromAMixtureOfTwoBuckets` shows what remains, and is expected to fail.

**Cost.** Two more requests for each step of an old read that reaches the bucket, and one more for each audit. A step that cannot confirm its reads empties the replica's cache of the archive.
