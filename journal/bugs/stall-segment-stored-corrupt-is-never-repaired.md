# A replica waited for ever for a peer to repair a segment that had been corrupted in its own memory

**Status: fixed.**

**How it showed.** The simulator found it, with seed 1058, once other fixes had changed its schedules. In a cluster of three, one replica was cut off, and a bit flipped in a follower's open segment.
The follower stored that segment, and later had to read the corrupt record to execute a retry. It then executed nothing more, so no answer could be confirmed, and the cluster stalled. No write was lost.

**Cause.** A block on disk that failed its checksum was always blamed on the disk, and fetched from the peers by the blob's hash. But that hash had been computed after the flip, so no peer had such a blob.
A replica usually learns of the flip when its next checkpoint differs from its peers'. This one could not execute as far as a checkpoint.

**Fix.** At a segment's first failed read, the replica checks the whole blob against its hash. If the blob is intact and a block still fails, the memory was at fault, and the replica
[executes its log again](../../docs/storage.md#divergence). A failed scan for the id index does the same.

**Test.** `TestASegmentThatWasCorruptBeforeItWasStoredCountsAsCorruptMemory` fails without the fix. Seed 1058 failed just before the fix, and passed with it.

**Cost.** One read of the segment, when corruption is found in it.
