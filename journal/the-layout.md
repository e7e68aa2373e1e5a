# The packages are grouped, and the large objects give jobs away

**Status: current.**

## The problem

At 862f73da `internal` had 42 packages side by side, which showed nothing of the architecture. No file passed 500 lines, but four types
were spread over dozens of files, and every method could touch every field. By e3f153ca, new features had made two of those types larger.

## The groups

e3f153ca moved the packages into `front`, `replica`, `consensus`, `execution`, `storage`, `archive`, `server` and `base`, in one commit.
The review had put `status` under `server`. It went to `base`, because the replica and the client import it.

Each rule of imports was tested by giving it an empty list, and seeing which packages it then refused. None was dead. Two rules now speak
of groups: nothing below `replica` imports it or `server`, and simulated code imports nothing of `front` or `server`. The rules for single
packages stay, because each is stricter than its group's could be. The groups are not strict layers: `front/api` imports `server/pki` and
`server/config`, and `archive/importer` imports `front/streamcodec`.

## The large objects

Each cell is methods, exported methods and fields. Methods of embedded types are not counted.

| Type | 862f73da | e3f153ca | 61d63a62 |
|---|---|---|---|
| `vsr.Replica` | 402, 66, 56 | 342, 64, 55 | 341, 63, 55 |
| `replica.Replica` | 159, 49, 52 | 176, 49, 58 | 118, 40, 42 |
| `statemachine.Machine` | 137, 90, 14 | 141, 89, 15 | 126, 74, 15 |
| `storage.Store` | 123, 53, 19 | 122, 53, 19 | 114, 48, 19 |

| Change | By itself |
|---|---|
| `dataDir`, `History`, `writer`, `standIn` and `archiveLister` take their jobs from the replica (4f82f181). | 46 methods and 4 fields |
| So do `revocationGuard`, `clockExchange`, `notary` and `housekeeping` (61d63a62). | 12 methods and 12 fields |
| `Machine` no longer passes 16 calls on to the store, and `storage.Scrubber` is a type (5e11ee0b). | 15 exports of `Machine`, and 8 methods of `Store` |

No new type holds the replica. Each is given the parts that it uses, and most embed `shared`, which has the time and the layers below.
`Machine.Storage` has a price: its caller can reach all of the store, where it could reach 16 methods before.
The digests of 18 seeds, six of them with payments, were the same before and after each of these commits.

The first `Scrubber` reset itself whole at the end of a round, and so would have written its pointer to the store while another lane read it.
Its cursor is a separate struct for that reason.

## What was deleted

The id index's trial program (about 580 lines), and five methods that nothing called. `deadcode` finds no function that neither the programs nor the tests reach.
The alias `set rebuild-ceiling` stays, because the help of 862f73da shows it.

## What was left

- **The tests of forks keep their own cluster.** The review took their port to the simulator's scripts for a cut of low risk. It is not.
  The simulator's oracle knows one committed log, and ends a run when a second branch commits, which is where the tests of forks begin.
  Some also move a running replica from one cluster to another. The 99 tests of forks, copies and restores kill 27 mutants, and their
  cluster, of 374 lines, serves the package's other tests too. A port needs an oracle that follows branches.
- **A memo is shown by six switches of the same shape,** in `front/api`. The generated type of each oneof is different and unexported, so generics cannot
  join them. One function with `protoreflect` could. It showed a transfer in 899, 1,038 and 1,048 ns against 745, 692 and 644, with 10 allocations against 8,
  alternately on a busy machine. That is on the path of reads, so the switches stay. [The patch](the-layout-memos.patch) applies to 61d63a62.
- **No other logic was found twice** among the product's 70 longest repeats. They are imports, lists of fields, and Go's idiom for opening a client.
