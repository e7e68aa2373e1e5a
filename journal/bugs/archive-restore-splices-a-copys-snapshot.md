# A restore from a mixed bucket joined a test copy's snapshot to the real log's records

**Status: partly fixed.** It is fixed from cluster version 7. What earlier versions did not store is [a stated limit](../../docs/guarantees.md#earlier-releases-archives). Found by an independent check of the archive.

**How it showed.** A test copy's objects were added to the real bucket, and nothing was overwritten. A restore began at the copy's snapshot, redid a real segment, and exited 0.
An account had 15,590 in place of 150, which no branch had ever had.

**Cause.** The restore checked only that positions follow each other. `archive verify` compared snapshots with segments, but by first position alone, so it could pass a bucket in which two branches' segments overlap.

**Fix.** Every replica seals the same segments, so two objects of one branch never put a position in different segments. That holds at every cluster version. The plan compares:

- the segments that its snapshot lists, and those that the next and the newest snapshot after the target list, up to `--snapshot`;
- the descriptors that it redoes, and those at its snapshot's position.

If a snapshot contradicts another of these at a position that would be kept, the restore names both objects and writes nothing. It cannot know which branch is wanted. `archive verify` reports overlapping segments.

That left a case in which no object contradicts another: the copy's descriptors have overwritten the log's, with the same ranges, and no later snapshot of the log lists those positions. Two fixes for it were built, and the second is in the product.

*Attempt 1: a rule on signatures, which stores nothing new.* The plan refused if both of these held:

- The first segment to redo had neither the snapshot's latest signature nor one of a later entry than the snapshot's.
- The descriptor at the snapshot's position had only signatures that this segment's writer cannot have had.

It refuses a right restore: if both branches have archived a shared segment, and the copy's descriptor has overwritten the log's, the signatures are just as in the bug.
It also misses the bug once the log has signed at a later entry, as after any election.

*Attempt 2: a hash chain.* From cluster version 6, a descriptor has a field `previous`, with the `statemachine.Anchor` of the segment before it. `PublishSegments` takes that from the batch, or for the batch's first segment from
`AnchorIn(Progress.Mark)`, and leaves it out if that anchor ends elsewhere. `publishSegment` ignores the field when it compares descriptors, as it does signatures. The plan compares the field with the snapshot's last segment, and then with each redone segment.
`archive verify` compares neighbours.

| Test | Neither | Signatures | Chain |
|---|---|---|---|
| `TestARestoreRefusesACopysSegmentThatOnlySignaturesContradict` | fails | passes | passes |
| `TestARestoreRefusesACopysSegmentAfterALaterElection` | fails | fails | passes |
| `TestARestoreRefusesTheLogsSegmentAfterACopys` | fails | fails | passes |
| `TestVerifyReportsTheLogsSegmentAfterACopys` | fails | fails | passes |
| `TestARestoreAcceptsACopysDescriptorOfASharedSegment` | passes | fails | passes |
| `TestARestoreAcceptsTheSnapshotOfACopyThatHasPaidNothing` | passes | passes | passes |

**What the chain left open.** It did not protect a descriptor that was uploaded again without its predecessor. A restore also joined two branches if the copy's snapshot retained no segment,
or if the copy was of an earlier log from which the restore starts. A restore to before the fork counted the undone payments of both branches, and could take the copy's changes of settings.
A restore to a time believed the copy's times.

Each snapshot now has [the table of hashes](../the-log-holds-every-segments-hash.md), and the plan compares those tables in place of the retained segments.

**The limit.** Descriptors from before version 6 have no chain. If a copy's have overwritten the log's, and no later snapshot of the log lists those positions, nothing contradicts them.

**Test.** `mixed_restore_test.go` and `hashes_test.go` in `internal/replica/archiver`. `TestARestoreTellsACopysLastSegmentsOfVersion5` is expected to fail: the mixed bucket has the bytes of a sound one, so a rule that refused it would refuse every restore between two snapshots of version 5.

**Cost.** A plan reads one more descriptor, and up to two more snapshots' manifests. A mixed bucket is refused even where the restore would have used only the log's own objects. Descriptors of version 6 have one more field, which alters about one simulated run in twelve.
