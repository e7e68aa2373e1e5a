# An unreadable part of a snapshot, or an unreadable signature, stops all backups

**Status: open.** An independent check of [the earlier fix](archive-one-unreadable-blob-still-stops-all-backups.md) found it.

**How it showed.** The bucket worked but for one object, and no later payment was archived. Status reports the stall, but a restore would lose those payments. Three faults do this:

1. The bucket answers 403 for a `blobs/state-*` object that the next snapshot shares.
2. The bucket answers 403 for the current signature.
3. The bucket never answers for the last snapshot's descriptor.

**Cause.**

1. `Archive.Upload` reads a blob before it writes, and returns that read's error. The snapshot stays due, and the segments of its batch fail with it.
2. `Archive.Sign` reads the signature back for every batch, although only the name matters.
3. `job.previousSnapshot` ignores errors, but has no idle timeout, so the primary gives the task up first.

**Fix to try.** Archive a batch's segments even if its snapshot fails, find the signature by a listing, and give `previousSnapshot` the audit's idle timeout. No attempt has been made yet.

**Test.** `TestNoUnreadableSnapshotPartOrSignatureStopsABackup`, in `internal/replica/archiver`, has a case for each fault, and is marked as expected to fail.

**Cost.** None yet.
