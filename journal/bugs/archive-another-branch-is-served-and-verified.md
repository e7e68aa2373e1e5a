# Another branch's uploads were restored, verified and served as the cluster's own history

**Status: fixed.** The fix needs cluster version 6.

**How it showed.** An independent check of the operator's tools let a test copy of a cluster upload 40 payments to the real bucket. The real cluster's backup then succeeded, although a restore took the copy's payments.
Verification passed. After `archive skip`, old reads gave the copy's records, and a look-up said that a confirmed payment had never run. A real fork had the same effects.

**Cause.** Branches share the log's id, and so its objects. A fork showed only when a segment's descriptor was written over another. Reads believed every descriptor that was listed.

**Fix.** A log vouches only for what it has verified.

- Reads use no segment or posting list beyond the log's progress.
- Each audit compares whatever lies beyond that progress with the replica's checkpoint. No batch begins while the bucket differs, or is ahead.
- A difference is recorded under `disputes/`, since no comparison is possible after a skip. The progress never passes a disputed segment that has expired.
- `set archive`, `archive repair`, and `verify` or `prune` with a cluster refuse an archive that is ahead of the log, or disputed beyond the progress. With `--from`, nobody knows which branch is wanted, so commands warn of a dispute.

That left history which expired before any audit had reached the bucket, after a skip or while the archive was off. Another branch's segments there looked like the cluster's own unfinished batch, and were adopted.
From cluster version 6, [the log has a record of each batch](../notes-to-the-log-about-the-archive.md):

- The log announces a batch's segments before their descriptors are written. The archive's last segment must be one that the log has verified, can compare, or has announced. Otherwise archiving stops, and `archive verify` fails.
- The log remembers the last 256 ranges that expired unarchived. Reads use nothing there, so a branch that uploads into such a gap later is not served either.
- Copies of a bucket share its mark, so one in which another branch went on looked like a mirror that lags. Each branch now signs the bucket with the hash of an entry of its current view.
  A log that begins its archive afresh, and can compare nothing there, requires that the last segment or the last signature is its own.

**Test.** `branch_test.go` in `internal/replica/archiver`, and `TestNoSegmentIsReadThatTheLogHasNotVerified` and `TestNothingIsReadInARangeThatTheLogHasSkipped` in `internal/archive/history`.

**Cost.** Each batch makes a few more requests and one more commit, and old reads wait for the first batch after a repair.
A batch that was interrupted at version 5 has no announcement. If its history is skipped after the upgrade, the cluster needs a new URL.
The settings grow by 16 bytes for each view and each gap, up to 8 KiB.
