# A test copy's bucket that took the archive's place, at the same URL, was served as the cluster's own

**Status: partly fixed.** It is fixed from cluster version 7. What earlier versions did not store is [a stated limit](../../docs/guarantees.md#earlier-releases-archives). An independent check of the archive found the bug.

**How it showed.** A test copy went on in its own copy of the bucket, and the real cluster's history expired. The copy was then put at the real archive's URL. Old reads gave the test copy's payments.
If the copy ended where retained history began, `backup` and `archive verify` passed too. A restored log took such a bucket for its predecessor's even at a new URL, if the copy had begun after the restore's snapshot.

**Cause.** The copy has the same mark, and signatures were checked only when an archive began. Readers trusted all that was within the progress.

**Fix.** A bucket must be tied to the replicated state whenever it is used. Either its last signature is one of the log's, or it has the log's *anchor*: the hash of the last segment that the log has archived.

- Each step of an old read confirms that tie, and the mark, after it has read. A check before the read would miss a swap during the read, and would leave foreign objects in the cache.
- Each audit checks the tie before it writes anything. `archive verify` and `archive prune` get the anchor from the cluster.
- A restore gives the new log the last whole segment that it has read as an anchor.

**A mixture of two buckets.** That tie covers a bucket, not each object. When the copy's objects were copied over the real ones, and the real anchor survived, three real replicas served a payment of 777 for one of 5.
They went on doing so from their caches after the real objects were put back. So each object is now judged too:

- A segment's descriptor has its writer's signature, and names its blob by hash. An old read refuses a descriptor that only other branches have signed, and empties the cache.
- A copy may rightly have written a segment from before the fork. So a branch that compares such a segment with its own adds its signature: when it archives the segment, and when it reads the segment back before expiry.
- A posting list is used only if its stamp is that of the log's record at the list's end. Otherwise the read scans.

A hash tree with its root in the state would need no list of signatures. It was not built: its nodes would be new objects that every repair, move, restore and pruning must keep, and whose loss would make expired history unreadable.

**What signatures left open.** In a mixture, a copy's segment was still served if:

- the copy signed it before the last 256 views in which the cluster archived anything, since the log remembers no more signatures;
- it belongs to a log from before a restore or salvage, whose later signatures the new log does not know;
- the copy wrote it before cluster version 6, and so did not sign it.

A copy's gaps were also believed where the log's own segments were missing.

Version 7 ends all four with [the table of hashes](../the-log-holds-every-segments-hash.md). The first three remain only for history that was thinned before that version, until the log has taken in its hashes.

**Test.** `swapped_test.go`, `mixture_test.go` and `TestAnotherBranchsCopyOfTheBucketIsRefusedAtTheSameURL` in `internal/replica/archiver`, `TestOldReadsUseNoListOfAnotherHistory`, and the script `archive-of-a-test-copy`, which runs real replicas.
`TestNoOldReadIsServedFromAMixtureThatNoSignatureCanJudge` and `TestACopysGapExplainsNoLoss` show the last fix, and `TestFinalisingTakesInTheHashesOfExpiredHistory` shows both sides of the limit.

**Cost.** A log that has every hash pays the following only to conclude something from an absence, and in audits. Two more requests for each step of an old read that reaches the bucket, and one more for each audit. Each posting list that a read uses takes up to four more, unless they are cached, and needs the segment at its end.
A segment from before the fork is refused, although it is right, if the copy's descriptor replaces the log's after that history has been read back or skipped.
Adding a signature replaces an intact descriptor, which happens only where two branches have met in one bucket.

**Since a5bef346.** An old read waits, with `NOT_READY`, until the log has taken in its segment's hash. That ends the time in which signatures alone judged such history. It costs those reads one backfill after a migration, or lasts while a copy's segment blocks the backfill. `TestFinalisingTakesInTheHashesOfExpiredHistory` demanded the copy's payment there, and now demands the refusal.

**Still open.** Where the old archive has no chain and no signature, the backfill takes what it finds, because the log has kept nothing of that history to compare with. A gap of version 6 has no hash either, so a copy's gap and the log's own have the same bytes. Distrusting all such gaps would turn every pruning of that time into a loss. `TestACopysGapOfVersion6ExplainsNoLoss` is expected to fail.
