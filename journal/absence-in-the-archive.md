# Only a record gives history up, and the log's progress can go back

**Status: current.** [The scrubber](a-backup-means-a-restore.md) has since replaced the look at each blob's last byte, and sees changed bytes.

## The problem

The archive assumed that a bucket keeps what it has once held. Independent checks broke that assumption with a lagging mirror, an empty mount point, a lost descriptor and a deleted earlier log.
Backups then succeeded that could not be restored, and lost history was called expired. Reads by position, reads by time, batches and verification each had a rule of their own for an absence.

## The decision

1. A log accounts for every position through its end, with a segment or a gap. Earlier logs do so through the position that its origin records. `internal/archive/absence.go` has both rules.
2. A batch writes a gap only beyond the furthest position that the archive has reached. Only a pruning writes one below.
3. An uploader audits the bucket before it builds on the log's progress, and has that progress lowered if something is missing.

None of this changes an entry's format or its execution, so it holds at cluster version 5 too.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a batch checks | The archive's end. Before a snapshot, also each retained descriptor, the last byte of the newest 1,000 blobs, and a listing for the rest. | Only the previous batch's marker: one lost blob would still spoil every later snapshot. A request for each blob, the first choice: a quiet log seals 525,000 segments a year. Reading them whole: terabytes an hour. |
| What follows a loss | A lower progress | Failing until an operator repairs: the missing history would expire meanwhile. Mending within the task: expiry would race that too, and it would be a second path for writing. |
| Where a repair remembers the old end | A marker in the bucket | A field in the settings, which version 5 and `verify --from` would lack. |
| An earlier log that is absent | Lost, as far as the origin says that it was there | Always lost: a restored log that an operator moves to a new bucket would never verify. |

## What is left open

- A bucket without the right origin stops archiving, but does not lower the progress, because one replica's lost mount looks the same. [Nothing expires meanwhile](notes-to-the-log-about-the-archive.md).
- The audit does not see changed or missing bytes in an old blob until that blob is due to expire. `archive verify` does.
- If the bucket goes back again between a repair and that repair's first batch, the marker is lost, and a gap may cover the loss.
- After a lower progress, new history waits until all that follows the loss has been read again.
- The audit's time was not measured at scale. It lists 1,000 blobs a request, over all the years archived.
