# Judge failure handling by a score of random runs

**Status: current.**

## The problem

Each late failover had been mended with a directed test and a heuristic of its own. All 918 points of the sweep of single faults passed.
But single runs are chaotic: a change of a few bytes in the beacon flipped three tests. And faults come in pairs.

## The score

`go test ./internal/testing/sim -v -grey-score -run TestScoreOf` runs both halves. `-grey-seed-offset 1000` takes other seeds.

- **Faults.** In each of 150 runs, up to f replicas get one or two grey faults each. A run *misses* if a write fails that was sent over 5 s later. It *stalls* if one fails after 35 s.
- **Needless view changes.** In 40 healthy and 40 overloaded runs, sound machines differ by up to a quarter, and the load comes in bursts.

| Commit | Miss, of 150 | Stall | Late failures | Healthy runs that change the view | Overloaded runs that do |
|---|---|---|---|---|---|
| 21020fdc | 18 | 3 | 3,517 | 1 | 0 |
| 0286c766 | 22 | 6 | 3,871 | 1 | 0 |

## Its cost

A run takes 4 s of one core. The profile is flat: no function but `memmove` and `memclr` takes over 4%.
Ending a run once it has long been clean would save two thirds, and was rejected: some runs fail only a few writes, as late as 25 s after the fault.
