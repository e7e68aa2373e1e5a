# Parity repairs corrupt index blocks, and false positives pay for compaction

**Status: partly superseded.** Repaired blocks are now
[logged and counted](unreadable-sectors-are-corruption.md#logging-and-counting). Parity is now in short stripes, and false positives
earn no credit: see [the partitioned index](partitioned-id-index.md).

Restarts took too long when the id index was both short of memory and corrupt, because one bad block cost a whole run. Runs now
carry parity blocks. Also, the reads that false positives cause now raise compaction's allowance of disk bandwidth.

**Older words on this page,** and what they mean:

- *darkness*: a power cut of all replicas
- a filter's *false alarm*: a false positive
- a *gate*: a shared Bloom filter
- to *mend*: to repair
- a *merge*: a compaction
- *rot*: corruption
- a *starved* index: an index with too little memory for its filters

## The problem

[The fourth check](checks/fourth-promise-check.md#failures) left a thin margin. Seven replicas share eight cores and one disk, their indexes have 0.6 bytes of
memory an id where sizing asks for 2, the power fails, and every index rots. `hostile/starved-restarts` now does that three times. On d52168c its longest
gap was 8.3 s, and 11.3 s with every bookmark rotted as well, which broke P5. With 1 GB of history in place of 200 MB it was 27 s.

A throwaway trace of the index and the executor, four times a second, showed three causes.

1. **One bad block cost a whole run,** up to a third of history. Execution stopped for 11 s while 126 segments were read again.
2. **The runs that replaced it were hardly merged.** There was one for each segment, and each cost a new id reads: 5 an id where it had been 0.8.
   Credit for merging came only from new ids, so the worse the index was, the less it was mended.
3. **The primary kept too much in flight** for so slow an execution. See [the entry on busy time](bound-replay-by-busy-time.md).

## What we did

- **Parity** (03c1070). A run's blocks are dealt into groups of 32, each with one more that is their exclusive or. A bad block is made from its group and written
  back. That costs 3% more index. A run is still lost to two bad blocks in one group, or a bad trailer, but the larger the run, the less likely that is.
  Each other block of the group is checked by itself: checksums are linear, so several wrong blocks could add up to one that passes.
- **False alarms earn credit for merging** (f5ff305), as many bytes as they read. With ample memory there are next to none.

We did not build two others. Correcting single bits by the checksum would fit the test and no real disk. Keeping a rotten run in use while it is made
again would not help a starved index, whose new ids reach any given page within a second or so.

## Results

The longest gap, in seconds, including the time without power. Each figure is one run, on one of three eight-core machines whose speeds differ. Those in italics were unchecked.

| | d52168c | With parity alone | With all of the above |
|---|---|---|---|
| 200 MB | 8.3, *10.0* | | 2.7 |
| 200 MB, every bookmark rotted | 11.3, P5 broken | | *3.1*, *4.2*, 8.9, 3.6, 4.0 |
| 1 GB | 26.6, P5 broken | *3.1*, but a replica had no vote after two minutes | *2.3*, 3.3, 3.0, 3.4, 3.8; and 3.3 with bookmarks rotted |
| The check's own schedule and seed, bookmarks rotted | 14.9, and a replica had no vote after two minutes | | 4.3, 4.3 |

With parity and the credit but the old pipeline, two unchecked runs gave 6.2 s at 200 MB and 2.8 s at 1 GB. The 8.9 s came just after a 4 GB run on that machine, and was not traced. The last column spans several commits, between which the index gained gates.

## With 4 GB it failed again, for another reason

With 4 GB and 40 MiB, P5 broke before any fault: gaps of 63 and 79 s. The index opened with 96 runs, which cost 3 reads an id. A merge then began, and its new filters
pushed 16 MB of the others out of memory, which made that 10 to 16. At about 700 operations a second, every answer came after its deadline of 2 s.

Letting the pipeline shrink below one entry (b635465) brought the gap to 25 s. Building only those filters that could stay in memory (88518d6) brought it to 7.4 and 7.2 s, and 9.7 s
with bookmarks rotted. Those three kept P5. To repeat them, set `preload.size` and `replica.log.retain_size` to 4GB, and `replica.storage.index_memory` to 40MiB. The preload takes a quarter of an hour.

At 8f7ec05, where the index also hurries the merges behind its gates, one run of each gave 5.4 s with 200 MB and rotted bookmarks, 3.8 s with 1 GB, and 4.7 s with 4 GB.
All kept P5. The longest gap came each time after the 200 flips.

## What is left

- **At 4 GB the cluster is slow, and only one run shows a fair margin.** Before 8f7ec05, merges got about 10 MB/s from a disk that look-ups saturate, and they start again after each power cut. One batch from a client can be seconds of work.
- **A replica that does lose a large run is slow to vote** while the overload lasts: 97 s once at 1 GB, though writes went on. Its index also passes its memory limit while segments are indexed again, by 2.5 times.
- Mended blocks are not counted or logged.
