# An unreadable part of a snapshot, or an unreadable signature, stopped all backups

**Status: fixed.** An independent check of [the earlier fix](archive-one-unreadable-blob-still-stops-all-backups.md) found it.

**How it showed.** The bucket worked but for one object, and no later payment was archived. Status reported the stall, but a restore would have lost those payments. Three faults did this:

1. The bucket answered 403 for a `blobs/state-*` object that the next snapshot shares.
2. The bucket answered 403 for the current signature.
3. The bucket never answered for the last snapshot's descriptor.

**Cause.**

1. `Archive.Upload` reads a blob before it writes, and returns that read's error. The snapshot stayed due, and the segments of its batch failed with it.
2. `Archive.Sign` read the signature back for every batch, although only the name matters.
3. `job.previousSnapshot` ignores errors, but had no idle timeout, so the primary gave the task up first.

**Fix.**

1. After any failure, the next batch takes its segments without a snapshot. The batch after that tries the snapshot again. The primary's order already names the last failure, so no message changes.
2. `Archive.Sign` looks for the signature in a listing.
3. `job.previousSnapshot` has the audit's idle timeout.

An uploader could instead drop the snapshot within the failing task. But on a log that always has new segments no task would then fail, and status would never say that snapshots have stopped. Nor would that cover a part that hangs, or a failure of the verifier.

**Test.** `TestNoUnreadableSnapshotPartOrSignatureStopsABackup`, in `internal/replica/archiver`, has a case for each fault. For the first it now allows the primary's one retry, and demands that the snapshot's failure is still reported. Each case also checks that the mended archive verifies.

The check's script now passes for the second and third faults. For the first it shows every payment archived, but it judges by the exit status of `ledgerlog backup`, which rightly fails without a snapshot.

**Cost.** After a failure, the next snapshot comes one batch later. While a shared part is unreadable there is no new snapshot, so `ledgerlog backup` fails, and a restore redoes more. Parts are shared only within a day of the log's age, so that ends by itself.
