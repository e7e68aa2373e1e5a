# An unreadable sector is turned into corruption, in one place

**Status: current.**

**An older word on this page:** a replica's stored *promise* means its hard state.

---

Landed in 308c784.

## The problem

A drive reports most of its damage itself: a read of the bad sector fails, usually with `EIO`. Such latent sector
errors are more common than silent corruption, and we repaired only the rarer kind. An independent review
made one sector of an old segment unreadable. The replica stopped when its scrubber reached the sector, and again after
every start. The only way out was an empty directory, which at 2 TB is hours of copying for 512 bytes.

Our tests missed it because both fake disks knew two faults only: wrong bytes, and a disk on which every call fails.
"Any I/O error is fatal" is the right rule for writes and syncs, and we had applied it to reads without thinking.

## The options

1. **Map the error to `ErrDamaged` in each reader.** Files are read in six places. Most read much more than one block:
   a start reads a whole 32 MiB file of the write-ahead log at once. Each reader would need its own code to keep the
   readable part. In the log, a mistake in that code ends the log too early and loses acknowledged entries. Not built.
2. **Fill the unreadable block with zeros.** Zeros mean "never written" in the log and its control file, and are the true
   contents of some blocks, which would then never be repaired. Not built.
3. **Fill it with garbage.** Chosen. `repair.UnreadableAsCorrupt` wraps the replica's file system. After a media error it
   reads the range again block by block, which is also one retry, and fills each block that still fails with `0xEB`.

Every stored byte was already under a checksum, and every reader was already tested against a scrambled sector. So
no reader changed, and none can treat a read error more leniently than a bad checksum. A successful read costs one more
call and a comparison, and the commit path reads nothing.

A direct read on Linux can give `ENODATA` or `EILSEQ` in place of `EIO`, and some file systems give `EBADMSG`. All four count.
We know that from the kernel's source; no real failing drive was tested.

## The one difference from corruption

A read error can end, and the old bytes come back. We went through each file for that. The log cuts off what follows a
hole, dropped index files are deleted, and a bookmark counts only if the log vouches for it. The log's control file was
not safe. With all four blocks unreadable, a start began again at version 1. When the old blocks came back, their higher
version won, and the replica's promise went from view 100 back to view 4. Now a start that finds any damaged block
writes all four again. The simulator's sector errors sometimes end, for this reason.

## Logging and counting

Repairs were silent, and only those from a peer were counted. One `repair.Recorder` now logs and counts them all: files from
a peer, index blocks from parity, dropped index files, labels, the control file, log entries, bookmarks and checkpoints.

## Evidence

- The simulator makes each of the 82 blocks of a small disk unreadable in turn, and has the replica meet it while running,
  starting and donating. No replica stops, and none copies a checkpoint. The first version of this test proved less than it
  claimed, because its log had never been trimmed; it now checks that.
- With every manifest unreadable, a replica copies a checkpoint but keeps its segments, so it copies a small part of what a rebuild does.
- For each block of a write-ahead log, being unreadable gives exactly the same result as being scrambled.
- 4,000 seeds passed, with 3,977 unreadable sectors in 664 of them.
- `hostile/bad-sectors`, on five real processes: 204 unreadable blocks, 94 repairs, 630,134 writes acknowledged and none lost.

## What remains

- A failure to open a file or list a directory still stops the replica.
- A running replica that must execute from a damaged part of its own log still stops once, as it does for corruption.
  Its next start ends the log at the damage, and fetches the rest.
- A disk that fails its reads for a moment during a start, and then accepts writes, loses what it could not read.
  It counts as one of the disks that have forgotten. Before, that start would have failed and lost nothing.
- A drive may take many seconds over each failing read. Neither fake disk imitates that together with the error.
