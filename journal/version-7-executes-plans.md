# Version 7 executes plans, in one pass

**Status: current.**

## The problem

The goroutine that executes bound the cluster: [it was busy 99% of the time](cheaper-execution.md), and [two pipelines](pipelined-execution.md) had gained nothing.
It decoded every operation into 120 bytes, hashed each id five times, probed three tables for it, and encoded each record twice.
A prototype that did less reached 1.77 times the capacity. But its fast path was a second copy of the rules, which any open hold turned off.

## The design

| Step | Where | Work |
|---|---|---|
| Parse | Before the commit, on the prefetch's lane | The entry becomes a `ledger.Plan`: 32 bytes for an operation of any kind, and 16 for each leg. History is searched for its ids. |
| Prepare | On the serial lane, with no lock | The plan's checksum is verified. Keys are hashed, holds are found, and the addresses to prefetch are listed. |
| Execute | Under the lock | One loop. One probe of the memtable finds a recent retry or adds the id. Then the accounts change, and the record is copied from the entry. |

- **A plan depends on the entry's bytes alone.** The prototype resolved accounts while it planned, which cost two cache misses and could go stale. [An account's row](an-account-in-one-cache-line.md) made that needless.
- **A repeat within a group is an ordinary retry,** which is read back from the open segment. That costs about a microsecond, but only for the repeat. A table of the group's ids cost every operation.
- **The running hash takes in each block's CRC,** so a record is encoded once. It no longer takes in the balances that each operation leaves, which the hash of all accounts covers.
- **A transfer has no rules of its own in the executor.** `ExecuteTransfer` and `Decide` call the same check, and `Apply` the same change. A new kind needs only `Decide`, and a line in `Accounts.list`.
- Two rare things depend on whether a later operation of an entry will run: a checkpoint for a cut, and the expiry of an overdue hold that a resolve names. `foresee` answers that without executing.

## Corrupt memory

| A bit flips in | Result | Test |
|---|---|---|
| A plan that waits | Its CRC fails, and the entry is parsed again. | `TestAFlippedBitInAWaitingPlanChangesNoResult` |
| A plan or an entry, while its group runs | The state hash differs from the peers', or nothing changes. A wrong offset can also stop the process. | `TestABitThatFlipsInARunningPlanStops…`, for every bit |
| A key | The second computation disagrees, and a third decides. | `TestAFlippedKeyHidesNoID` |
| A record | Before its block's CRC, the state hash differs. Afterwards, the CRC fails. | |

The prototype hashed an id once, which saves 5 ns. We kept both computations, and the second computation of the slot, because a wrong key would outlive a repair in the index's files.
A restart and a restore still encode twice, since no peer compares their checksums.

## What `legacy` has

`legacy.Stages` decide, hash and record the operations of versions 1 to 6. `TestBothExecutorsGiveTheSameReceiptsAndCheckpoints` gives both executors the same random logs, and only the running hash may differ.
Both use one parser, one search and one set of the ledger's rules, so that test cannot find a fault in those. The transcript of 862f73da can.

Each version also names its schedule, and version 7's asks for no version. Both schedules call the same code for retention, thinning, the timeline and the pause between cuts.
That code still reads the table of rules, since a second copy would be worse than a constant answer.

## Figures

**The serial lane,** in ns an operation. Three alternating runs on a busy Intel machine, with ten million accounts. The benchmarks ran at version 6 for 862f73da.

| | 862f73da | 97d03095 |
|---|---|---|
| `BenchmarkApply`, entries of 4,000 | 534, 510, 419 | 308, 274, 291 |
| The same, entries of 10 | 687, 813, 852 | 641, 527, 502 |
| `BenchmarkMix`, the payments of `day.toml` | 1,723, 1,640, 1,657 | 837, 888, 857 |
| The prefetch's lane, entries of 4,000 | 253, 254, 272 | 151, 167, 182 |

Plans, the single probe, the single encoding and the rows were built together, so we have no figure for each alone. In the prototype the first three gained 24%, 12% and 9% of capacity.

**The cluster,** on a quiet machine of 32 AMD cores, in memory and unchecked. Each cell is one run, and the two builds alternated. The second column has all other work up to that commit too.
Each search began nearer its peak than the scenario says, and the approach of `capacity-payments` took 45 s.

| | 862f73da | 4ce5ea63 | Ratio | Needed | Serial ns, before and after | That lane was busy | The machine was busy |
|---|---|---|---|---|---|---|---|
| `capacity` | 1.32 million | 2.08 million | **1.57** | 1.8 | 680, 380 | 79% | 77% |
| `capacity-random` | 1.21 million | 1.73 million | **1.43** | 1.6 | 630, 380 | 66% | 85% |
| `capacity-payments` | 372,000 | 619,000 | **1.66** | 2 | 2,580, 1,510 | 93% | 63% |

**All three miss.** The serial figures divide one follower's profile of 10 s by the mean rate of 30 s.

That profile led to 97d03095, which we could not measure on that machine. Retries in the open segment took 27 ns of each transfer, and preparing took 55.
So the prefetch now runs 4 MiB ahead, and not 16. Slots, rows and buffers that another core has read are prefetched for writing.

A shortened `capacity-payments` of 97d03095 was checked at 671,000 a second, on 18 Intel cores that were 89% busy. It kept every promise, over 21 million writes.
The serial lane took about 1,160 ns there, against 1,190 before that commit and 2,000 before the new executor. Those are single runs, so they show no gain from 97d03095.

## What binds now

- **Payments: the serial lane.** In ns: deciding, applying and recording the kinds other than transfers 680, prefetches 250, preparing 190, transfers 110, the index 75. No function but the prefetch has more than a twentieth.
- **Random ids: the machine.** Of a follower's 43 s of processor time, the index's files took 6.2, thinning 5 to 7, and execution 6.6.
- **Dated ids: not shown.** Neither the lane nor the machine was full, and the generator was 35 ms late at p99. The lane's 380 ns are accounts 77, prefetches 76, preparing 55, the index 45, retries 27, and about 100 for records, receipts and their hashes.

The roofline that we had assumed, 34 ns, takes 4 ns for an overlapped miss. On the Intel machine a loop of nothing but prefetches took 12.5 ns for each line of 160 MB in huge pages, 25 in small pages, and 4.7 for 16 MB.
So a transfer's five random lines cost about 40 ns there before any work, and we estimate 13 such lines for an operation of the mix.

## Not done

- The heap of deadlines and the checkpoints of open holds [have since been replaced](holds-are-written-once.md).
- **Receipts** are 40 bytes of new memory for each operation, also on a replica that answers for only a fifth of them.
- **A linear hash of balances and standings** would save most of the tree's multiplications, but the upgrade would have to hash every account again.
