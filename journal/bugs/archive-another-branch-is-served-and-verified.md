# Another branch's uploads were restored, verified and served as the cluster's own history

**Status: partly fixed.**

**How it showed.** An independent check of the operator's tools let a test copy of a cluster upload 40 payments to the real bucket. The real cluster's backup then succeeded, although a restore took the copy's payments.
Verification passed. After `archive skip`, old reads gave the copy's records, and a look-up said that a confirmed payment had never run. A real fork had the same effects.

**Cause.** Branches share the log's id, and so its objects. A fork showed only when a segment's descriptor was written over another. Reads believed every descriptor that was listed.

**Fix.** A log vouches only for what it has verified.

- Reads use no segment or posting list beyond the log's progress.
- Each audit compares whatever lies beyond that progress with the replica's checkpoint. No batch begins while the bucket differs, or is ahead.
- A difference is recorded under `disputes/`, since no comparison is possible after a skip. The progress never passes a disputed segment that has expired.
- `set archive`, `archive repair`, and `verify` or `prune` with a cluster refuse an archive that is ahead of the log, or disputed beyond the progress. With `--from`, nobody knows which branch is wanted, so commands warn of a dispute.

**What is open.** If skipped history expires before any audit has reached the bucket, as in an outage, the other branch's segments in that range are adopted. So they are if history expires while the archive is off, and the same URL is then set again.
They look just like the cluster's own unfinished batch. Two remedies were weighed, and neither was built. Refusing them all would end the archive after an ordinary outage and skip.
Letting a gap override the segments within it would let a paused verifier give up history that the log has since verified. A full fix needs the log to record each batch before its descriptors are written.

**Test.** `TestNoBackupSucceedsBehindAnotherBranch` and `TestASkipDoesNotAdoptAnotherBranch` in `internal/replica/archiver`, and `TestNoSegmentIsReadThatTheLogHasNotVerified` in `internal/history`.
`TestASkipDuringAnOutageDoesNotAdoptAnotherBranch` shows what is open.

**Cost.** Each batch makes three more listings, and old reads wait for the first batch after a repair.
