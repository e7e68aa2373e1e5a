# History is still written twice, to the log and to a segment

**Status: current.** [The prototype](history-is-still-written-twice.patch) that writes it once applies to 42e48d0f.

## The problem

We want twice Dragonboat's peak in `bench/peers`, on a disk. A replica writes 126 bytes for each transfer: 56 to the log, 56 to a segment, and 13 to the id index. Dragonboat writes about 190.

## Where we stand

A quiet virtual machine of 32 cores, batches of 2,048, three alternating runs of each. Its disk stored 1.8 to 2.7 GB/s in the driver's short test. The second series had another such machine, whose host took up to 13% of the cores.

| Million transfers a second | First series | Second series | Bytes; ns in each replica |
|---|---|---|---|
| Dragonboat, a proposal for each batch | 1.35, 1.87, 1.89 | 1.13, 1.92, 1.74 | 190; 800 |
| The same, in memory | 2.50, 3.54, 3.58 | | |
| 862f73da | 1.80, 1.76, 1.90 | | 129; 1,900 |
| About 02cad75c | 2.56, 2.79, 2.54: **1.36 times** | | 126; 1,380 |
| The same, with only `blobs/` in memory | 3.18, 3.28, 3.19: 1.70 times | | 70; 1,330 |
| 42e48d0f | | 2.38, 2.78, 2.93: **1.60 times** | 126; 1,090 |

The ratios are those of the medians. Against Dragonboat's best run, the last is 1.45. **So the target is missed.**

The row with `blobs/` in memory is the ceiling of any design that writes history once: a quarter more, and still short of twice. In a trace in memory, the executor's lane was 86% busy. On a disk, the log's lane was 88% busy and the segments' 82%.
Larger writes would not help: with ten writers, calls of 256 KiB to 2 MiB all gave 1.0 to 1.3 GB/s on one disk.

## The options

| Option | Result |
|---|---|
| Compress the log or the segments | A memo of 32 random bytes and an id with 74 random bits leave little. |
| Only a quorum writes the log | A sixth fewer bytes on a shared disk, and none on a replica's own. The other two would be no spares. Not built. |
| Write segments later, when the disk is idle | Gains only in a short benchmark. Not built. |
| **Store a segment as a delta against the log's files** | Built as a prototype. |

A record is nearly its operation's bytes in the log. So the prototype wraps the file system, finds each segment's bytes in what was lately written to the log, and stores a recipe. A hard link keeps the log's file.
Reads follow the recipe, so a segment keeps its bytes and its name on every replica. Each recipe is tried before it is stored, since a wrong one would be wrong everywhere.

| 18 cores, a shared disk of 1.6 to 1.9 GB/s, peaks of 2 s, alternating | Million a second | Bytes | ns in each replica |
|---|---|---|---|
| Today | 3.08, 2.87, 2.68 | 123 | 922, 1,035, 1,073 |
| The prototype | 2.60, 2.58, 2.72 | **76** | 1,067, 1,219, 1,091 |

It saves 38% of the bytes, and was no faster. Its first form searched all the recent log for each segment's table, which stalled it for over a second. That form alone ran on 32 cores: 1.19, 0.95 and 0.91 million, with medians of 35, 21 and 22 ms against 26, 21 and 20.

## Why it is not in the product

- **The log loses its recycled files.** Every write becomes an append, on the commit path, and every expiry a discard, which [costs a third of one disk's capacity](recycled-segment-files.md).
- **The main job gains nothing.** At 120,000 transfers a second, the padding of the log's writes would be retained too, so such segments would be stored whole. Donors would decode whatever was not.
- **It is far from safe.** The prototype cannot restart, and deletes no link. The log's truncation, resets, repairs, drafts and `move` would each need a rule, and a mistake would damage every replica alike.

## When it would win

Where the disk alone binds, the gain is the ratio of the bytes, 1.6. [A throttled disk](recycled-segment-files.md#a-wrong-guess) that sustains 370 MB/s is such a case, and there the bytes alone would make 2.5 times Dragonboat, against 1.5 today. Neither was run.
Twice Dragonboat on a fast disk needs both this and an executor that carries 3.8 million a second.
