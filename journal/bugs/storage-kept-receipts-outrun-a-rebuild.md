# A rebuild never ended although it copied 1.6 times as fast as the log grew

**Status: fixed.** After the first fix, the original script showed the bug again on a busy machine. That had [a second cause](storage-early-pin-is-lost-and-the-rebuild-never-ends.md).

**Who found it.** An independent check of storage.

**How it showed.** With retention, random ids and no memos, a wiped replica's bytes left grew from 2.3 to 6.3 MB in 90 s. Status showed a time left, and did not say that the copy was falling behind.

**Cause.** A copy followed the latest checkpoint until it had all its segments and kept receipts. So it fetched each new record twice: in its segment, and again as a receipt of nearly the same size.

**Fix.** Once it has worked its way back to the receipts, the copy compares its gain with their growth. If they take over half of the gain, it pins its target. The donors' lease keeps that checkpoint's receipts,
and each new record arrives once, as staged log. The staged log is now bounded by the disk, and no longer by 64 GiB. A copy that lacks the room for it goes on following, and reports that it is falling behind if it loses ground.

The first version pinned only if no whole segment of the last plan was missing. On real processes one was nearly always still in flight.

Three other ways were rejected by argument.

- Copying receipts first does not help: the last stretch still needs every new segment and every new receipt.
- A receiver could thin the segments that it has. That needs no staging, but a receipt's digest needs the accounts, which the receiver has not loaded.
- Always pinning early would give a fast link hours of log to execute, for no gain.

**Test.** `TestARebuildEndsAlthoughEveryRecordLeavesAReceipt` in the simulator, at 1.3, 1.6 and 2.2 times the log's rate.

**Cost.** Such a copy needs disk space for [the log](storage-catching-up-frees-no-space.md) that grows while it is pinned, and then executes that log.
