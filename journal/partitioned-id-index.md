# The id index is partitioned by hash, and keeps each partition's old ids in one run

**Status: current.**

With 34 billion random ids, a new id cost 4.1 disk reads in 16 GiB, and 11.7 in 1.5 GiB. It now costs 0.25 and 1.1, and 216 bytes are written for each id where 93 were.

## The problem

An independent review ran the real index with history, memory and segments all divided by 2,000. With random ids and the default memory, the cluster would have fallen below
120,000 transfers a second after five hours, and nothing would have shown why. At e3f153ca, that model is `go run ./internal/testing/indextrial -model`.

A lookup reads the disk once for each run whose filters fail to rule the id out. No run could hold more than 4 billion ids, so 34 billion made a dozen large runs, each with
its own false positives. With the best allotment of memory (Monkey), the reads are those of one large Bloom filter, times the exponential of the entropy of the runs' sizes.
So the cure is one run that holds nearly everything. But to rewrite one run of 400 GB needs as much spare disk, and a second copy of its filters in memory.

## The design

- **Partitions.** Old runs are split into 32 partitions by the top bits of a keyed hash. A compaction within a partition needs a 32nd of the space and the memory.
  The five known bits of the hash make room for a longer offset, so an entry still has ten bytes, and a run can span 137 billion positions.
- **Lazy leveling.** While a new id costs more than 0.01 reads, the partitions take turns at a full compaction, which also drops expired ids. Younger runs are tiered.
- **The write budget sets the shape.** Each new id earns 232 bytes of writing, and full compactions use whatever is left. No level ratio needs tuning, and the writes are even over time.
- **Filters of three bits** for each id, and not four. 16 GiB is just under four bits for each of 34 billion ids.
- **A merge is a distribution sort.** Its cost does not depend on the number of inputs, so a rebuild lets runs pile up and merges up to 64 at once, on four threads.
- **A copy waits for compaction.** Its window of segments stands still while the index is crowded, and the install waits until the index has settled.
  Indexing lost files again alternates with the index's own work, and so keeps to the memory limit.
- **Open loads at most 2 GiB of filters,** the most useful first, on four threads.
- **Parity is in short stripes.** A repair took up to 13,000 reads inside a lookup. The review proposed to repair in the background, but the lookup needs the block.
  A repair is now one read of at most 8 MiB. The code is Reed-Solomon, with the same 3% of space as before.
- **A run can be shortened** by renaming its file. Taking back the newest positions would otherwise lose a run that spans all of history.

## The options

All with 34 billion random ids, in the model.

| Design | 1.5 GiB: mean reads | worst | bytes written | 16 GiB: mean reads | worst | bytes written |
|---|---|---|---|---|---|---|
| Before: tiers of unpartitioned runs (cf594d3) | 11.7 | | 90 | 4.1 | | 93 |
| Two sorted levels in each partition (609b22f, `-levels 2`) | 1.76 | 2.99 | 299 | 0.29 | 0.35 | 224 |
| Three sorted levels (609b22f, `-levels 3`) | 1.26 | 1.35 | 239 | 0.25 | 0.28 | 216 |
| **Tiers over one level (9d6616e)** | 1.09 | 1.15 | 216 | 0.25 | 0.30 | 216 |

Sorted levels rewrite the young ids so often that little is left for the full compactions. With 16 GiB it hardly matters. We kept the tiers, which the index needs anyway when memory is ample.
[Another page](a-short-manual.md#a-scale-model-of-the-id-index) has the other mixes of ids.

Two ideas were not built.

- **To look in old history once, and not on each replica.** By arithmetic that alone gives 0.8 and 2.3 reads, which misses both aims. A follower would also execute on another replica's word,
  so one corrupt index would move money twice on all of them, and no comparison would notice.
- **A duplicate window shorter than retention.** It weakens the main promise, and in 1.5 GiB it would have to be about six hours for the old index to cost one read.

## Processor time

`indextrial` flat out, old and new side by side on a very busy machine, with the disk in memory. The figures are nanoseconds for each id, from one or two runs, and are noisy.

| | Before | After |
|---|---|---|
| 17 million random ids, as in `peak-random` | 500, 440 | 510, 500 |
| 17 million time-ordered ids, as in `peak` | 270, 290 | 250, 280 |
| 230 million random ids | 900 | 960 |
| A rebuild of 17 million random ids | 230, 280 | 100, 90 |
| A rebuild of 230 million random ids | 220 | 240 |

## What we got wrong

- **"The shared Bloom filters are needless."** We deleted them, and a random id in a short history then took 800 ns where it had taken 440. So one remains, in a far simpler form.
  It covers only the runs since the last split, and it is never saved, resized or interleaved. That is 100 lines where there were 570. The package as a whole still grew by a tenth.
- **A compaction that dropped expired ids was itself dropped,** because its input began earlier and seemed to contain it. The index then made the same run for ever.
- **The newest run was the sample of new ids.** After a rebuild that run held all of history, so half of the memory went to the filters of old time-ordered ids.
- **Each lost partition cost another reading of all segments.** `hostile/starved-restarts` flips 200 bits in every index, and the losses were found one by one over 15 seconds.
  The index now verifies the other partitions first.
- **One parity block for each group was no longer enough.** That scenario still stopped writes for 14 seconds, against 6 with the old index, on a very busy machine. Every replica lost
  some of its 32 largest files. A group of 128 blocks now has four parity blocks, where a group of 32 had one.
- **That alone made the gap 40 seconds,** on a machine that was busier still. We suspect two causes, and removed both: a repair read its 132 blocks one by one, and a new gap waited until
  the index had settled after the last one. The next run, on a machine as busy, had a longest gap of 4.8 seconds. But it took only some 50 writes a second
  for its first 20 seconds, and we did not find out why.

## The price

One lost file can now mean reading all of history again, where it was at most a third. To lose a large file takes five bad blocks in one group of 132, or the loss of both its headers.
