# Index runs share Bloom filters, and are not compacted while memory allows

**Status: superseded.** The index is now [partitioned by hash](partitioned-id-index.md). Only its newest runs share a filter,
which is never saved.

With random ids and a long history, compacting the id index took more processor time than searching it did. Now some 56 runs share
one Bloom filter, which a new id checks first. So the runs need no compaction, at the price of more memory.

**Older words on this page,** and what they mean:

- a filter's *false alarm*: a false positive
- a *gate*: a shared Bloom filter
- a *merge*: a compaction
- to *probe* or *ask* a run: to check its filters
- a *rack*: a set of interleaved filters
- *rot*: corruption
- a *starved* index: an index with too little memory for its filters

`tolerableBurden` is now `targetReadAmp`, and `scripts/indextrial` has been deleted (at e3f153ca it is `internal/testing/indextrial`).

## The problem

With random ids, 20 GB of history (347 million ids) left 52% of an empty log's capacity. Nobody had separated the processor's part from the
disk's, or compared lazy merges with eager ones. `scripts/indextrial -ids random -peak 60s` runs one replica's index flat out on a real disk, with
expiry and 1% retries. One run each, on an eight-core virtual machine:

| For each id | History | Processor, ns | Written, bytes | Probes | Reads |
|---|---|---|---|---|---|
| Lazy merges (99f956a) | 17 million | 540 | 26 | 12.5 | 0.0002 |
| | 347 million | 1,060 | 84 | 16.8 | 0.0007 |
| Eager merges (the same, with `tolerableBurden` 1 and at full pace) | 347 million | 830 | 68 | 12.8 | 0.0005 |
| Gates, as first written | 17 million | 170 | 16 | 2.9 | 0.0002 |
| | 347 million | 440 | 16 | 8.0 | 0.0006 |
| With the rack, and parity | 347 million | 490 | 17 | 8.3 | 0.0011 |

So lazy merges were a loss for this load, but no setting was good. Merging took more processor than probing did, and wrote more than the log.
It also reads about four fifths of what it writes. And all that it buys is fewer filters to ask.

## The design

A **gate** is the first three filters of some 56 neighbouring runs, held in common. A new id is checked against each gate. One id in 240 passes, and is then checked against the runs that the gate covers.
The false-positive rates of a gate and of a run's own filters multiply, so the gate's bits are not wasted. It is made empty, and takes in each new run from the memory that the run was sorted in. Nothing is merged or read back,
in a rebuild either: indexing 347 million ids newest first wrote 15 bytes an id where it had written 40.

A gate is a fact about positions of the log, so it survives whatever happens to the runs. It is saved when half full and when full. After a restart the later runs are asked one by one
until it has read them again, which costs some 35 probes an id for the first million ids.

**The price is memory.** Three hundred runs raise more false alarms than twelve, so gates need 28 bits an id. They are used up to 400 million random ids in the default 1.5 GiB, and
in proportion with more. Beyond that, merges take over, and cost what they did before. The change-over happens once. In the scale model, with half the ids random, a turnover of history that includes it costs 0.03 to 0.06 reads an id
between 850 and 1,200 million ids; a billion cost 0.02 before.
Cutting `index_memory` below what a gated index needs leaves hundreds of runs with too few filters, until it has merged them, which it then does at once and unpaced.

## The trial flattered it

In five replicas on eight cores, at 520,000 a second, probing still took 16% of the machine, against 3% on an empty log. A cache miss costs far more there than in the trial. Two changes made that 9% against 1.6%:

- The first filters of up to eight gates are interleaved in a **rack**, so that one cache line answers for all.
- A gate covers many runs and lets few ids through, so the cache misses of different runs are now overlapped.

The trial shows no gain from them. `capacity` with random ids does, on a 32-core machine with a busy host, in alternating *unchecked* climbs. In thousands a second:

| | Empty | 20 GB | Ratio | Peak memory, GB |
|---|---|---|---|---|
| f6383ca: best rate | 1,179; 1,305; 1,169 | 794; 970; 1,029 | 67, 74, 88% | 1.9; 3.1 |
| 73205a0: best rate | 1,214; 1,389; 1,558 | 1,166; 1,391; 1,501 | 96, 100, 96% | 2.1; 3.2 |
| 73205a0: last rung that kept up | 1,221; 1,365; 1,550 | 906; 1,211; 1,352 | **74**, 89, 87% | |

The best rates at 20 GB come from steps of load beyond what the cluster could sustain, so the last row is the more cautious. One climb at 4 GB reached only 924, with the disk fully busy at about 500 MB/s; it was not repeated.
With the whole lab on eight cores and no memos, 340 million ids gave 689 and 742, against 1,040 and 1,000 empty: **about 70%**. Earlier pairs there ranged from 72% to over 100%.
`peak-random-20g` held 400,000 a second at a p99 of 7.0 ms, and kept every promise.

## Fifteen billion ids

Projected by the scale model, with half the ids random and 26 million of them really there, just before the rack was added. In 32 GiB an id asks 5 filters, costs 0.005 reads, and 46 bytes are written
for it, where it was 105. In 48 GiB, 0.0002 reads. In 16 GiB or less gates are not used, and little has changed: 0.14 reads, and 2.6 in the default memory.

## Sorting a segment

A segment's ids were sorted in one step of 30 to 58 ms, with 49 MB of garbage. They are now dealt into partitions, each sorted as its pages are written, in memory that is used again (60c23b2).
Reading and indexing a copied segment went from 156 to 109 ns an id, and left 1 MB.

## Not built

Interleaving the filters of all runs bit by bit would cost about eleven misses an id, by arithmetic. One table from fingerprint to run would cost one, but must be resized as history grows and made again at every restart.

## What we got wrong

- **A gate outlived a log that was cut back.** If an operator gives up the end of the log, its positions get other ids, and a saved gate would have hidden them. An independent reading found it. Adding a position again now narrows the gate and deletes its file.
- **Eager merges of runs that lacked filters caused more such merges.** With half the ids random, near the limit, they took the memory whose lack had set them off, and the gates never came back: 78 bytes an id, where it is now 22.
- **Eight merges began at once,** though only the smallest advances, and their filters pushed others out. A merge now begins only if it is at most half the size of the smallest under way.
- **Outgrown gates stayed.** Their runs looked cheap, so merges that were behind never came to them. `hostile/starved-restarts`, scaled to 4 GB, opened with 96 runs and six gates, and made no progress for over a minute.
  Past one and a half times the limit they now count in full (46ef596).
- **Gates lingered beside the first large merges,** and between them left the runs no filters at all: 0.38 reads an id at a billion ids. Past the limit, a gate now goes once fewer than twelve runs are behind it.

## Still missed

Restarts with a starved and rotten index keep every promise, but their longest gap often passes its limit of 5 s. On eight cores, `hostile/starved-restarts-1g` gave 2.8 s with the rack newly added,
then **5.6 s** at 46ef596 and **5.1 s** at e915411. Scaled to 4 GB it gave **6.5 s** at 46ef596. The machine had become about half as fast by the later runs, and the pipeline and the merges' filters had changed too; the cause was not traced.
