# A transfer costs 420 bytes of disk traffic just after a start, and 345 later

**Status: current.** The target of 330 is missed.

## The problem

In `floor`, the primary wrote 293 bytes and read 260 for each transfer of 58. Those are the lab's `written_bytes_per_id` and `read_bytes_per_id` in the phase `steady`, which it prints for any server.
A rebuilt replica also read its whole history twice more for its posting lists, and refused long statements until it had.

## Where each byte goes

A throwaway build tallied every read and write of `vfs.Meter` by its call stack. The kernel's `write_bytes` and `read_bytes` agreed with the sums to within 3%.
"First 30 s" is `floor` on 16 quiet cores. "Later" is seconds 146 to 322 of the same load, with three replicas and 1 GB of retention, on busy cores: one run of each build.

| Bytes for each transfer | First 30 s: 77cc9c97 | Now | Later: 77cc9c97 | Now | The least |
|---|---|---|---|---|---|
| The log's entries | 61 | 61 | 62 | 62 | 58 |
| Their padding, 2 KB for each write | 17 | 17 | 11 | 14 | |
| Zeros ahead of the log, until its files are recycled | 75 | 75 | 0 | 0 | |
| Segments | 59 | 59 | 59 | 59 | |
| Kept receipts, at first those of the openings | 18 | 18 | 11 | 11 | 12 |
| The index's flushes | 15 | 15 | 14 | 14 | 13 |
| The index's compactions | 37 | **0** | 32 | **8** | |
| Bookmarks, posting lists and checkpoints | 9 | 9 | 11 | 11 | 5 |
| **Written** | 290 | 254 | 200 | 179 | 88 |
| The scrubber, at `scrub_rate` | 70 | 70 | 65 | 65 | |
| Thinning | 19 | 19 | 61 | 65 | |
| Widening of the index's filter | 122 | **61** | 11 | 11 | |
| The index's compactions | 33 | **0** | 28 | **6** | |
| Retries and look-ups, mostly from the page cache | 8 | 8 | 19 | 20 | |
| **Read** | 253 | 158 | 183 | 166 | |

In the second column, only the bold rows were traced again, on busy cores, and the others are repeated. The stamp and the watermark do not show. "The least" writes history once and never reads it back, which no design here does.

The lab's own figures follow, from three alternating pairs of the whole of `floor`, unchecked. Latencies are those of the primary's site.

| | Written | Read | p50, ms | Steady p99, ms | Votes after, s |
|---|---|---|---|---|---|
| 77cc9c97 | 297, 304, 296 | 260, 260, 260 | 6.8, 5.6, 7.4 | 15.3, 12.7, 16.6 | 22.4, 22.0, 22.3 |
| 281d67c9 | 263, 259, 258 | 160, 160, 162 | 6.5, 6.2, 6.3 | 14.8, 13.9, 15.4 | 22.3, 22.2, 22.3 |

## What each change gains

**Widening alone takes care of the runs of a restart** (a8274f95). A restart loses the shared filter, so new ids check every run. Tiered compactions and widening both set out to save those checks.
Now compactions leave them to widening, which saves 70 bytes in the first 30 s. Widening also read the runs into a filter that was about to be outgrown, and then again. It now grows the filter first, which saves 61.
The price is up to 64 runs where there were about 16. An index that is reopened with far less memory then cost 9.8 reads an id, so above four reads it now compacts without waiting for new ids.

**Many runs are thinned in one compaction** (b7cb549e). Each run was thinned alone, and then merged with earlier ones as the digits of a binary counter are. So a kept id was written again for each doubling of the index.
A model of the real index at a scale of 1 to 128 gave these bytes, read and written, for each id. Half the ids were random, and the means are over 1.1 billion ids.

| Memory; retention | Before | Thinning in batches | And the rule above |
|---|---|---|---|
| 1.5 GiB; 2 GB, in the first 138 million ids | 52 | 30 | 25 |
| 1.5 GiB; 2 GB | 80 | 56 | 54 |
| 14 GiB; 2 GB | 79 | 79 | 47 |
| 1.5 GiB; 20 GB | 93 | 81 | 72 |

Garbage now waits until it is an eighth of the index, which at the end of those runs took up to 15% more disk. UUIDv7 ids alone cost 16 bytes, as before.

**Posting lists read each record once** (935574ab). The two decodings that guard against a flipped bit each read the range from the disk. They now share a buffer, whose checksum is verified again afterwards.
That saves 58 bytes for each record that has left memory before it is listed, as after a restart or an overload. In `floor`, that is only the first seconds after a start.
The digest now also sums the ranges that were decoded. Otherwise a flip in the collector's position would have made both decodings skip the same records.

**A replica that lacks many lists downloads them** (6798d197). It begins once it votes and lacks 67 million records, which is where statements are refused. Two peers must offer the same name, which holds the list's digest.
With 133 million records, a wiped replica had all its lists 19 s after its vote. It fetched 620 MB and read 107 MB of segments, where making the lists reads all 3.3 GB. p99 was 7.9 and 8.4 ms meanwhile, against 8.9 before the wipe. That is one run, at 30,000 transfers a second.
At that run's 33 MB/s, the lists of 2 TB would take an hour and a half. By arithmetic, making them takes about a day. Neither was run.

| Other options for a rebuild | Why not |
|---|---|
| Make the lists during the copy | Openings and some legs need the table of accounts, which comes last. It would also take a core for each Gbit/s. |
| Copy the lists before the vote | The vote would come a tenth to a fifth later. |

## What stands in the way

- **The scrubber, 70 bytes.** It reads `scrub_rate` whatever the load. At 2 TB its period demands 30 MB/s, or 250 bytes for each transfer. A lower default would check less, and help only small histories.
- **Thinning, 58.** A receipt has a digest of the body, so every expired segment is read. Writing receipts early would take a fifth more disk for the whole of retention.
  A segment of UUIDv7 ids leaves only a few seconds, and those could be noted while it is still in memory. That would save such a load 30% of its bytes, and `floor` nothing. It was not built.
- **The second copy of history, 58.** [Its prototype](history-is-still-written-twice.md) was no faster, and far from safe.
- **Zeros, 75 at first.** They are paid once in the life of a directory, and the lab's preload has no log files. Without them the replica's count falls, and the device's rises.
  On ext4 on a loop device, a synced write of 8 KiB cost the device 16.4 KB in two writes with zeros, 20.5 KB in three with `fallocate`, and 28.7 KB in three into a hole. This disk cannot zero blocks by itself.
- **Widening, 61 at first.** It is paid once for each start. A slower pace would only move it out of the phase.
- **Padding, 17.** The disk's physical blocks have 4 KiB, so a smaller write could tear one that was synced. Only fewer writes would help, and those cost latency.
- **Random ids are kept for ever,** so the index's share grows with the logarithm of their number: from 25 bytes to between 50 and 80 within three hours, in the model. No figure holds for a run of any length.

## What we got wrong

- **"Widening covers any run."** Tiny runs are mostly headers and padding. Up to 64 of them filled a simulated disk of 11 MiB, and in another test they had a new transfer refused. A list of tiny runs is merged as before (281d67c9).
  In the first test the replica stopped for lack of space while it wrote a checkpoint, so the headroom does not cover that waste. We did not trace that.
- **The first fix left the compactions in place.** A restart usually indexes its last segment again, and the rule held only while the index was serving.
- **Downloads ended at the threshold at which they began,** and left 64 million records to be read.
- **A download had a copy's least rate,** which must outrun the log. A voter gets the log besides, so that would have overfilled a thin link.
