# `index_memory = 16` was accepted as 16 bytes, and the cluster stalled

**Status: fixed.**

**How it showed.** With the unit left out, a cluster took about 30,000 transfers and then acknowledged none.

**The cause.** The key had no minimum. Each memtable held 16 ids, became a file of its own, and had no filter. The test of the smallest accepted settings writes only 40 operations.

**The fix.** `storage.index_memory` must be at least 2 MiB, which is what the lab's hostile scenarios run with. `storage.memory` and `storage.wal_file_size` had no minimum either, and must be at least 1 MiB.

**The test** is `TestAnErrorComesWithItsKeyAndRemedy` in `internal/server/config`.

**The cost.** A cluster file with smaller values is now refused.
