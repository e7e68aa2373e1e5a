# Execution stays on one goroutine: two pipelines gained in a benchmark, and little in a cluster

**Status: current.**

## The problem

Execution takes 440 to 660 ns a transfer on one goroutine, which would cap a cluster at about two million a second. A prototype outside the server, with other formats and no disk, had a serial stage of 48 ns.
Of 460 ns in a profile, deciding took 216, recording 75, the search for retries 59, indexing 56 and decoding 42. Only deciding is serial by nature, and 65 ns of it is the hash tree, of which execution needs only the root.
So we expected about 230 ns.

## What was built

[The patch](pipelined-execution.patch) applies to d6207b6e. It changes no stored byte and no hash, and keeps the checks of memory.

- A group has up to 512 KiB of entries. Three goroutines decode it, and four search for its retries.
- One goroutine decides pieces of 1,024 operations. Three more follow it: one records, one indexes, and one updates the hash tree.
- The deciding goroutine finishes the last piece itself. So a small group wakes nobody, and no reader sees the pipeline half full.
- The simulator runs the same stages in turn.

It passed the tests of its packages, the race detector and 200 seeds. `TestAReplicaFarBehindStillPrefetches` fails with it, since that test counts groups and assumes the smaller size.

## Figures

Alternating runs on an idle machine of 32 cores. `BenchmarkBacklog` is in the patch, and had six processors. The scenario `capacity` was unchecked, with data in memory.

| | Without | With |
|---|---|---|
| `BenchmarkBacklog`, ns a transfer | 489, 424, 454 | 424, 398, 420 |
| `capacity`: the best rate, in millions a second | 1.17, 1.18, 1.30 | 1.13, 1.26, 1.28 |
| p50 at 900,000 a second, in ms | 47, 28, 27 | 30, 24, 24 |

A replica used about 3.4 cores in those runs, of which execution is less than one. Five replicas and the generators share the machine, so it may not be able to show a faster executor at all.

Timers in the deciding goroutine show where the gain went. These are nanoseconds a transfer, from three alternating runs on a very busy machine.

| | Decode | Search | Decide | Record, index and tree, or wait for them |
|---|---|---|---|---|
| All on one goroutine | 52 to 60 | 61 to 69 | 152 to 182 | 170 to 208 |
| Only the last stages overlap | 59 to 64 | 68 to 70 | **262 to 297** | 68 to 70 |
| Decoding and searching are shared too | 59 to 66 | 60 to 79 | 203 to 287 | 81 to 94 |

**Deciding slows by as much as the other stages save.** Waking goroutines explains 25 ns of that. We did not find the rest:

- Pieces of 512 or 2,048 gave about the same.
- Padding the structures that two goroutines use changed nothing.
- Clearing the reused buffers first, to fetch their cache lines back in bulk, saved perhaps 40 ns, which is within the noise.

What remains is that two virtual cores may be one physical core, and that every operation's 250 bytes cross between caches. Neither was tested.
Sharing the decoding gained nothing at all. A share is about 130 µs of work, which is too little to hand to a sleeping thread.

## Decision

Not merged. It adds concurrency to the code that must never pay twice, and makes a reader of balances wait for five times as many operations, for no gain that a client saw.
A next attempt should have machines of their own for the replicas, and lasting threads that stay on their cores and do not sleep between pieces.

## A second attempt, across whole groups

[This patch](pipelined-execution-across-groups.patch) applies to 3fb53708. It came after [execution was made cheaper](cheaper-execution.md), and changes no stored byte and no hash.

- Three goroutines last for a whole backlog. One decodes and deduplicates a group of 32 KiB, one decides the group before, and one records and indexes the group before that.
- Only 32 bytes of a transfer go to the deciding core, and 16 come back. Both are prefetched.
- One table of ids covers the backlog, so no search waits for the index.
- It runs only for six or more groups of nothing but transfers, and only while no hold is open. Entries of 10 cost what they did.
- The simulator runs the same stages in a random order. 85 of 300 seeds reached them, and all passed. A test compares receipts and hashes with serial execution, and kills three mutants.

| 32 virtual cores, on a busy host | Serial | Pipelined |
|---|---|---|
| `BenchmarkBacklog`, ns a transfer | 799, 573, 611 | 482, 425, 439 |
| `capacity` in memory, unchecked, million a second | 1.28, 1.34, 1.37 | 1.37, 1.38, 1.36 |

Timers in an earlier draft gave these ns a transfer, in calls of 8,000 on a very busy machine. Deciding stayed at 45% of the serial time, far from the prototype's tenth.

| | In all | Planning | Deciding | Recording |
|---|---|---|---|---|
| One goroutine | 449, 440 | | | |
| Deciding apart | 405, 399 | 201, 185 | 203, 211 | 150, 145 |
| All three apart | 316, 293 | 181, 178 | 210, 199 | 179, 173 |

**The cluster's figures say nothing of the pipeline, because a counter showed that it executed almost nothing at the top of the climb.** It ran only while the queue was short.
The likely cause is that entries grow with the queue, so that a job of 512 KiB has fewer than six of them. We did not confirm that.

Not merged: it takes a quarter more processor time, makes readers of balances wait longer, and no client has seen a gain.
[A later trial with larger jobs](lists-yield-to-execution.md) confirmed that cause, and gained about 5%. Letting a group end inside an entry, as the first patch does, has not been tried with this one.
