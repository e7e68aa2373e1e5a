# The large objects are split into packages that own their state, and the simulator's digests show that behaviour is unchanged

**Status: current.**

## The problem

An independent review of cf594d3 found that small files hid large objects. `replica.Replica` had 139 fields, counting nested structs, and 109 methods,
and any of its twenty files could reach any field. `storage` executed transfers, and two different functions changed balances. Adding one limit on accounts
had touched 39 files. The code also used private metaphors (`toil`, `courtesy`, `hall`), while "flow control" and "backpressure" occurred nowhere.
We could not redesign flow control, or add kinds of operation, on top of that.

## The decision

We reorganised everything in one step, from bec53d4 to d328858, and allowed no change of behaviour in that range.

| Before | After |
|---|---|
| `Replica` had 135 methods, after the fixes that preceded this step. | It has 53. Forwarding is in `gateway`, the controllers are pure types in `flow`, and peer health is in `health`. |
| `rebuild.Agent` had 65 methods, and a copy's state was seven booleans. | `Agent` routes messages to a `Donor` (17 methods) and a `Receiver` (53). Rate control is in `rebuild/rate`. A copy has six phases and a table of transitions. |
| `storage.Store` had 85 methods, and knew the rules of money. | `Store` (63) keeps bytes that it does not interpret. `statemachine.Machine` (60) executes. `ledger` decides an operation's effects, and one function applies them, for execution, replay and `verify`. |
| `client.Client` had 98 methods. | `Client` has 34, its batcher 34, and `balancer.Balancer` 52. |
| Ten places outside `vsr` computed a quorum. | They ask `vsr.Membership`, or read the quorum from a replica's status. |
| 365 `if` and `switch` headers had a side effect, at cf594d3. | None has, and lint keeps it so. |
| `vsr`'s own tests covered 13% of it. | They cover 96%, with 25 message traces. |
| The server linked the checker, and the client linked the protocol. | Neither does, and a test checks that. |

The product did not get shorter. Its code went from 28,800 to 31,500 lines, because each seam needs declarations and compound statements were unfolded.
Its comments went from 4,550 to 6,700 lines.

## How we know that behaviour is unchanged

A simulator run's digest is a hash of every frame that was sent. The digests of seeds 1 to 600 are the same at bec53d4 and at d328858. To repeat that at any two commits:

```sh
go run ./cmd/ledgerlab sim --seeds 600 --digests | sort -n
```

The simulator does not run the client, the API or the transport. For those we have only their tests, and an independent reading of the old code against the new.

We timed bec53d4 and ed55c37 alternately, three times each, on a machine that ran nothing else. The later commit also makes
[readers of the log wait for a second replica](confirmed-checkpoints.md). Every run was checked, and nothing was lost. `steady` and `peak` were shortened to 25 s.
Latencies are for the primary's site, in milliseconds.

| | bec53d4 | ed55c37 |
|---|---|---|
| `steady`: p99 | 9.5, 7.3, 6.6 | 6.6, 6.7, 7.3 |
| `steady`: cores on the busiest replica | 2.40, 2.47, 2.37 | 2.40, 2.40, 2.46 |
| `peak`, at 1,000,000 a second: p99 | 45, 50, 17 | 19, 18, 18 |
| `rebuild`: seconds until it votes | 36.9, 37.0, 36.6 | 37.1, 36.6, 36.7 |
| `rebuild`: p99 before → during | 7.3 → 8.8, 7.6 → 8.7, 6.2 → 8.4 | **11.6 → 15.2**, 7.2 → 8.7, 7.1 → **9.2** |

The machine waited 113, 55 and 8 s for its host's processors in the first column's runs, and 245, 6 and 11 s in the second's. That probably explains both the
slow `peak` runs and the slow first rebuild, so we claim no gain. The bold runs miss the target of 1.1 × steady + 1 ms, and so does the third run of bec53d4.

## What we got wrong

- **We believed for a while that the split of `storage` had made execution 8 to 14% slower.** That was measured on a busy machine. On a quiet one, five alternating runs of
  `BenchmarkApply` took 239 to 273 ns an operation before, and 214 to 270 after.
- **Equal digests did not mean that the tests still worked.** One test reached into the state machine by reflection, and panicked after the move. Two tests had the old version numbers written in.
- **Renaming by text damaged other words.** `Exchange` → `Stream` also changed TLS key exchanges, and `standing` → `health` garbled a comment. Renaming by type did no such harm.
- **The glossary claimed that each word has one meaning, and it was not so.** A reader who had only the repository explained the commit path, the rebuild and the refusals correctly.
  That reader also listed 60 stumbles, among them 14 words with several meanings, and one bug: a replica that was stopping still took a change of settings. Most are mended (8e36ebe, da3f933).

## What is left

`probe` is both the simulator's coverage hook and the client's test write. "Apply" and "execute" are synonyms, and so are "damaged" and "corrupt". Each rename was too wide for its gain.
The parts of `replica` still share one struct of 17 fields. `flow.Tuning` is still derived from the election timeout. `rebuild.Receiver`, `Store` and `Machine` are still large.
