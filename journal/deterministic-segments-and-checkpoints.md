# History is stored in segments and checkpoints that have the same bytes on every replica

**Status: partly superseded.** A checkpoint's marker file is now written only
[after a peer has computed the same checkpoint](confirmed-checkpoints.md).

Every byte of history must be copied in a rebuild, and peers can share that work only if their files are identical. This entry
gives the reasons for the formats of segments and checkpoints.

**Older words on this page,** and what they mean:

- *rot*: corruption
- an account's *terms*: its fixed attributes

## The problem

A replica keeps 2 TB, of which any byte may be wanted by a retry, a reader or a rebuilding peer. Rebuild time
is retained bytes over link speed, so each byte an operation matters. Peers can share the work of serving
only if they hold the same bytes. And none of the writing may delay the log's syncs or pause execution.

## Decisions (`a9ad9f1`)

**Store records, not entries.** Entries carry duplicates and protocol traffic, and lack outcomes. Records are
what every reader wants, and since positions have no gaps, one division finds the block that holds a record.

**Ordinals for account ids.** Accounts are never closed, so their order of opening is a permanent name on
which all replicas agree. By arithmetic, for a transfer with a 32-byte memo among ten million accounts:

| | Bytes |
|---|---|
| The operation as in the log, with an outcome, position and time | 101 |
| With the position implied, and the time only where it changes | 85 |
| **With ordinals, and the memo's length only where it changes**, block overhead included | 58 |

`BenchmarkScanIDs` measures 58.4.

The price is that a segment can't be read without the accounts (its ids can, which is all that indexing needs),
and two cache misses a record for a tail. General compression was not tried: what is left is mostly id and
memo, and a compressor's output may change between releases, which would break the byte-for-byte promise.

**Blocks of 32 records, with a table of offsets at the end.** We wanted one read for one position. Blocks of a
fixed size would give that only with each block's first position in memory: 2 GB at 2 TB. So it is two reads, of
which the first is eight bytes from a table that is 0.2% of the segment and tends to stay in the page cache.

**Retention advances only at checkpoints.** The first sketch advanced it at each segment's end. But a segment
can't be deleted before a checkpoint in any case, so that only shortened the duplicate window for nothing.

**A checkpoint ends the open segment** rather than wait for its end. Some segments are short, but a log of
nothing but duplicates or roster changes still gets its checkpoints.

**The commit of a checkpoint is an empty file**, whose name is the manifest's hash. A root file with contents
would be the one sector whose rot loses everything, and would need two copies and a scrubber of its own.

**Terms and balances are separate blobs.** Terms are 20 bytes an account and never change; a balance is one to
three bytes as a rule. So a checkpoint after the first writes, and a rebuild that moves to it copies, about a
tenth of the accounts' size.

**Balances are copied on write only while a snapshot is open.** Keeping pages shared until their next write is
simpler, but would copy all 80 MB after every checkpoint, although the snapshot is needed for a fraction of
the interval.

**The accounts' hash table is 256 tables**, and each doubles at a different load. With equal limits they would
all double within the same few thousand openings, which is the pause that sharding was meant to avoid.

## What we missed at first

The interval between checkpoints counted an entry's bytes. A quiet cluster writes entries of 150 bytes, each in a
4 KiB block of the log, so the log could have reached 27 times the interval. An entry now counts as at least a block.
