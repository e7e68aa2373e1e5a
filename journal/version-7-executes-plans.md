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

The schedule that ends each entry is still shared, and still asks the table of rules: for the form of a manifest, for thinning, and for the pause between cuts. Those answers are constant from version 6 on.
