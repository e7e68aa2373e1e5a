# Open holds are in flat tables, and an ended hold is a record

**Status: current.** But [a list has replaced the heap](holds-are-written-once.md).

## The problem

At 120,000 holds a second, each open for 20 s, 2.4 million are open. Execution must find one by its id and the next by its deadline, and a checkpoint must copy all without a pause.
A late resolve must also learn how its hold ended, for as long as history is retained. That is billions of holds.

## Finding how a hold ended

The id index has one key for each position, and a resolve needs that key for its own id.

| Option | Why not |
|---|---|
| Remember endings in memory | Even 4 bytes each are 14 GB for eight hours. |
| Scan the log from the hold | Five million records for 20 s, inside execution. |
| Index a resolve under its hold's id | The resolve's own id could then run twice. |
| Several keys for a position | The index, its rebuilding and its audit all count one key a record. It is the cleanest for readers, and was not tried. |
| **A second record, with a key derived from the hold's id** | Chosen. It takes 21 bytes and a position, and readers see a record that moves nothing. An expiry is such a record already. |

A client can choose the derived key as an id, so a search checks the kind of each record that it finds.
Only a resolve whose hold is not open makes that search. It runs just before execution, and not in the prefetch, so a flood of late resolves for old holds makes execution wait for the disk. That was not measured.

## Storing the open holds

`BenchmarkPayments` makes a hold and posts a random one, with 2.4 million open among ten million accounts. Times are of the serial stage for the pair, on a busy machine, one run each.

| Design | µs |
|---|---|
| [Go maps and a copy-on-write B-tree from a library](open-holds-btree.patch) (the patch applies to 860e2112) | 15.0 |
| Pools of cells in huge pages, linear hashing and a heap, each prefetched for 32 operations at once | 4.5 |
| The same, [without the compiler's load for a nil check](payments-beside-plain-transfers.md#what-we-got-wrong) | 3.6 |

The machine was busier for the first row: a transfer took 600 ns then, and 430 later. An idle machine of 32 cores gave 3.5, 3.5 and 3.6 µs for the last.

**We had guessed 1.6 µs for the first design.** A miss costs over 200 ns in a virtual machine, and more without huge pages. A map or a tree takes its misses one after another, and can't be asked for an address in advance.
The pair touches about 30 cache lines, which would be 0.5 µs if all overlapped. The profile is now flat: a third is the prefetching itself, and no other function has a twentieth.

A snapshot copies the heap on write, at 24 bytes a hold. It shares the cells, which are not reused until it is released. A checkpoint keeps the heap's order, so only a cut has to sort.

## In a cluster

[A small generator](open-holds-load.patch) offered 120,000 payments a second to three replicas, on 16 cores of a busy machine, with data in memory. It ended by comparing a cut with its own tally of ten million accounts, and computing the digest again. Both agreed in every run.

| p99, in ms | At 6670f63e | At bc257909 | At c3e27c1a |
|---|---|---|---|
| Transfers | 2.7 | 4.6 | 3.3 |
| Holds and their postings, 1,000 open | 4.2 | 6.2 | 4.5 |
| Holds alone, growing to 2.4 million | 7.7 | 5.3 | 5.8 |
| Holds and their postings, 2.4 million open | 11 | 18 | 32, while being profiled |

The first two runs made a checkpoint after every 64 MiB, and the third after every 256. From the second on, an arena takes the page faults of its next block in the background, which is probably what shortened the tail while holds grow.

**The aim of 1 ms over transfers was missed:** by about half a millisecond with few holds open, and by far with millions. The serial stage is then busy 72% of the time, at 6 µs a pair, so every disturbance leaves a queue.
The scenario `holds`, with five replicas on the same busy machine, carried the rate with a p99 of 86 to 114 ms by site, against 34 to 52 for transfers, in one run.
