# A restore from a mixed bucket joined a test copy's snapshot to the real log's records

**Status: partly fixed.** Found by an independent check of the archive.

**How it showed.** A test copy's objects were added to the real bucket, and nothing was overwritten. A restore began at the copy's snapshot, redid a real segment, and exited 0.
An account had 15,590 in place of 150, which no branch had ever had.

**Cause.** The restore checked only that positions follow each other. `archive verify` compared snapshots with segments, but by first position alone, so it could pass a bucket in which two branches' segments overlap.

**Fix.** Every replica seals the same segments, so two objects of one branch never put a position in different segments. That holds at every cluster version. The plan compares:

- the segments that its snapshot lists, and those that the next and the newest snapshot after the target list, up to `--snapshot`;
- the descriptors that it redoes, and those at its snapshot's position.

If a snapshot contradicts another of these at a position that would be kept, the restore names both objects and writes nothing. It cannot know which branch is wanted. `archive verify` reports overlapping segments.

**What is open.** A restore still joins two branches where none of those objects contradicts another:

- The copy's descriptors have overwritten the log's, with the same ranges, and no later snapshot of the log lists those positions.
- By reading: the copy's snapshot retains no segment, the contradicting object cannot be read, or the copy is of an earlier log from which the restore starts.

In the first case only the descriptors' signatures differ. But a signature that the snapshot does not know is also what every later election gives, if its entry is after the snapshot's.
One of an earlier entry does prove a fork. A rule on that was considered and not built: it would also refuse a right restore from the snapshot of a copy that has paid nothing.
A full fix needs each descriptor to name the hash of the previous segment, which changes stored bytes.

A restore to before the fork works. Its plan counts the undone payments of both branches where their segments overlap.

**Test.** `mixed_restore_test.go` in `internal/replica/archiver`. `TestARestoreRefusesACopysSegmentThatOnlySignaturesContradict` shows the first open case, and is expected to fail.

**Cost.** A plan reads one more descriptor, and up to two more snapshots' manifests. A mixed bucket is refused even where the restore would have used only the log's own objects.
