# With small segments the id index was never compacted, and the replicas ran out of open files together

**Status: fixed.**

**Found by** an independent check of storage.

**How it showed.** With segments of 64 KiB and 120,000 transfers a second, each index gained 80 files a second. Under a limit of 4,096 open files, three or four of five replicas exited after half a minute.

**Cause.** `Index.Work` does the first task that has work, and flushing came before compaction. While segments ended as fast as they were flushed, compaction never ran, and nothing slowed the writes.

**Fix.** Above 1,024 runs, compaction comes before flushing, as with RocksDB's stop trigger. Memtables then pile up until the existing write stall holds execution back.
The bound is the sum of the lists' own limits, so an index that keeps up never meets it. Thinning comes late in the same list, but cannot starve: execution waits for it, and that ends the flushes.

**Test.** `TestRunsStayBoundedWhileFlushesNeverEnd` in `internal/storage/idindex`. The check's script now has at most 1,012 files, and 121,000 writes in every second, none refused.

**Cost.** None with the default segments. In that script's run, look-ups had a p99 of 1.7 s, so segments that small are still a poor choice at that rate.
