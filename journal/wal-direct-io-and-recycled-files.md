# The write-ahead log uses direct I/O and recycled files

**Status: partly superseded.** The log no longer [writes zeros ahead of large writes](less-write-amplification.md).

This entry compares ways to write and sync the log, and explains how recovery finds the entries after a crash.

**Older words on this page,** and what they mean:

- a replica's stored *promise*: its hard state
- *rot*: corruption

---

Every acknowledgement waits for one log write, so its cost is a floor under commit latency. And
what a replica finds in its log after a crash is what it tells its peers, so a wrong answer here
is a wrong vote. The code and benchmarks are those of `1cc616c`.

## How to write

`go test ./internal/storage/wal -bench Write`: back-to-back writes, each with its fdatasync, on
ext4 on a virtual disk, with 8 MiB files so that they roll over often. One run of a second each,
on a 32-core machine that was compiling other things. p50 / p99 in µs.

| Write | Direct, reused | Cached, reused | Direct, zeros being written ahead | Cached, the same | Direct, appended | Cached, appended |
|---|---|---|---|---|---|---|
| 1 KiB | 113 / 248 | 112 / 202 | 98 / 276 | 107 / 218 | 184 / 305 | 218 / 372 |
| 16 KiB | 110 / 235 | 111 / 229 | 114 / 442 | 117 / 288 | 194 / 390 | 239 / 409 |
| 128 KiB | 169 / 382 | 187 / 423 | 199 / 668 | 220 / 3,769 | 242 / 859 | 380 / 1,092 |
| 1 MiB | 850 / 1,256 | 957 / 1,582 | 1,111 / 2,323 | 956 / 4,615 | 930 / 1,759 | 1,418 / 4,827 |

What matters most is not to change the file's size or extents. We expected direct I/O to win
throughout, but for small writes into reused files the page cache is as good. Direct wins on large
writes, and in the tail while zeros are written ahead: cached zeros all go out at one sync, and
commits wait 4 ms behind them, where direct zeros go in steps of 256 KiB. At 1 MiB a write, writing
zeros ahead is worse than appending. That lasts only until the first trim, so we left it.

Two more, from a throwaway program (direct, 1,000 writes a writer, two rounds, p50 in µs):

| | write, then fdatasync | O_DSYNC | fallocate instead of zeros |
|---|---|---|---|
| One writer, 4 KiB | 91, 91 | 110, 109 | 176, 139 |
| Five writers, 128 KiB | 458, 468 | 427, 446 | 653, 628 |

O_DSYNC is a draw on this disk, and would have widened the file-system seam. With fallocate each
write still has to mark its extent as written, which costs about what an append does.

**Chosen:** direct writes and fdatasync, into trimmed files under a new name, or zeros when there
are none. The next file is renamed and its directory synced ahead of time, off the commit path, so
a rollover makes no call of its own; a test counts exactly two calls for every write. Files start
at 1 MiB and double up to 32 MiB, so that a small log stays small.

**The price:** each write starts on a new 4 KiB block. Rewriting a partly filled block would pack
better, but then a torn write could destroy entries that were already acknowledged. A lone
150-byte entry takes 27 times its size until it is trimmed.

## How to find the log again

Entries already carry a length, a checksum and their parent's hash, so a frame is only 16 bytes
that tie an entry to one file number and offset. Recovery searches for the file's tag and never
follows a length. That one rule skips padding, a reused file's past, and rot before the checkpoint,
even in the middle of a write. A header for each write would have let one flipped bit before the
checkpoint hide good entries after it.

Entries past a hole are the trap. They don't join the log today, but would once a checkpoint or a
repeated entry filled the hole, and the replica would then hold a log that it had denied having. So
opening truncates there, and each process writes only to files of its own.

Opening a log of 500 MB takes 0.5 to 0.6 s, on one thread. A read at a random index takes 77 µs,
and 1.4 ms for a megabyte; the index costs 40 bytes of memory an entry.

## What the tests catch

`TestModel` runs random sequences of operations against a model, which is a slice of entries, with kills, power cuts and rot. To test the tests we
planted 16 bugs, such as a missing sync or truncation. Five survived at first: both versions of the
promise in the same blocks, a reset at opening that wasn't atomic, a spare file overtaken by the
writer, a tail that aliased the scan buffer, and a read that didn't compare hashes. Each now has a
test that catches it.

Rot after the checkpoint is not repaired here. The log ends at the damage, and the disk counts as
one of those that have forgotten.
