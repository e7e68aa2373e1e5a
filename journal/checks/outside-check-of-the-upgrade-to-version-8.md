# The outside check of the upgrade to version 8

**Status: current.** The builds were those of main from 25f3b6cf to a few commits after cbf64fec.

## The question

Does a rolling upgrade from a5bef346, with a rollback and then finalising, stop writes or break a promise? In these runs it did neither.
Each run upgrades every replica, rolls all back and upgrades again, with a fault before each step. The machine was busy, so the times are upper bounds.

| Seed | With | Writes | Planned restarts | Longest pause at one | Longest pause at a fault | Result |
|---|---|---|---|---|---|---|
| 4 | retention | 83,105 | 15 | under 0.3 s | 0.74 s | pass |
| 5 | fronts | 46,553 | 15 | under 0.3 s | 1.67 s | pass |
| 1 | fronts | 63,041 | 21 | under 0.3 s | 5.08 s | pass |
| 8 | | 46,436 | 18 | 0.31 s | 4.00 s | pass |
| 6 | fronts, retention, real syncs | 133,408 | 21 | under 0.3 s | 2.70 s | pass |
| 12 | archive | 37,333 | 15 | 0.35 s | 2.24 s | the checker was wrong |
| 12, with the checker mended | archive | 56,924 | 15 | under 0.3 s | 0.79 s | pass |
| 3, on a starved machine | fronts, retention, archive | 41,410 | | | | time limits missed |
| 3, on quiet cores | fronts, retention, archive | 91,479 | 18 | under 0.3 s | 0.90 s | pass |

A pause is a time in which no client got a new receipt. In each run, the longest one of the upgrade followed the killing of every replica.
Four runs had fronts and no upgrade. Three passed, and seed 21 is traced below.

## The violations

- **Seed 12, `id-twice` and `lost-write`: the checker was wrong.** After a restore it sent a party's payment again with an ordinary certificate. [Each party has its own space of ids](../../docs/parties.md), so that was a new payment. Only the ordinary callers' payments are now sent again.
- **Seed 3, `status` and `liveness`: starvation,** with a load of 689 on 32 cores. The first came before the upgrade, while every replica ran a5bef346. In the second, status called four replicas too slow for another to be stopped.
- **Seed 21, `replaced-awaited`:** [the open bug](../bugs/stall-snapshot-from-before-a-wipe.md).
- **Seed 21, `slow-link`: probably starvation.** One batch of 900 kB was refused three times as `OVERLOADED`, while six clusters shared 16 cores and a typical write took 140 ms. With less load, this build and a5bef346 each met that rule 72 times of 72. The refusal itself was not traced.

## What changed in the checker

It had excused a missing line for an assignment or a condition throughout a run that began with a5bef346. It now excuses one only in a call during which some replica ran that build.
Run on a5bef346 alone, it reports such a line. What served only earlier builds is deleted, so activity is now read during an upgrade too.

## Not covered

Fronts and the command line were of the new build throughout, so no run had a front or a Go client of a5bef346. Most episodes were not played.
