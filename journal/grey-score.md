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
| 70fd6a37, with resends after 150 ms | 19 | 6 | 3,804 | not run | not run |
| c489dd29 | 12 | 4 | 6,028 | 1 | 0 |
| c489dd29, with clients that hedge | 4 | 3 | 4,705 | 1 | 0 |
| eacbf6fb, which [gives up on very slow voters](what-a-slow-spare-may-cost.md#where-waiting-gained-nothing) | 8 | 1 | 224 | 1 | 0 |
| eacbf6fb, with clients that hedge | 0 | 0 | 0 | 1 | 0 |
| eacbf6fb, new seeds | 9 | 3 | 2,788 | not run | not run |
| eacbf6fb, new seeds, with clients that hedge; stopped after 148 runs | 5 | 1 | 884 | not run | not run |
| 71e1e28b, the same new seeds | 8 | 2 | 1,654 | not run | not run |
| With the five commits through 53af1bfe, before their last rebase; unused seeds, at offset 37000 | 6 | 2 | 767 | not run | not run |

The aim was at most four misses, and no stall. Clients that hedge meet it on the seeds that guided the fixes, and **miss it on new seeds** (`-grey-seed-offset 1000`).
There 2040 and 2111 have a follower with a fifth of its processor, 2037 loses frames, and 2030 and 2127 are late by 0.2 s or less. [The misses at 71e1e28b have been traced](bugs/stall-random-grey-faults-outlast-five-seconds.md).

The last row's seeds guided no fix, and **still miss the aim.** They are other seeds, so that row shows no gain by itself.
Seeds 38080, 38121 and 38139 have 753 of its 767 late failures, and none with `max_follower_lag = 0`: writes wait for a slow spare.
Seeds 38004, 38050 and 38094 fail four or five late writes each, and were not traced.

## Its cost

A run takes 4 s of one core. The profile is flat: no function but `memmove` and `memclr` takes over 4%.
Ending a run once it has long been clean would save two thirds, and was rejected: some runs fail only a few writes, as late as 25 s after the fault.

## The misses

These are the misses at c489dd29. Clients that hedge miss only 1059, 1074, 1113 and 1126.

| Cause | Seeds | Remark |
|---|---|---|
| The primary holds writes to the pace of a slow spare. | 1020, 1059, 1113, 1126; by their faults, 1074 and 1145 too | It caused every stall of clients that hedge, until eacbf6fb. |
| Lost frames, or short pauses, fail a few writes. | 1013, 1023, 1092, 1124, 1138, judged by their faults | [Resends](bugs/stall-lost-answers-depose-no-primary.md) can still use up a deadline of a second, and [a primary with short pauses](bugs/stall-stuttering-primary-is-replaced-late.md) may stay. |
| A primary with a thin inbound link hands over after 4.4 s. | 1141 | Writes fail for 5.07 s. |
| Not traced. | 1102 | It passes at c5b66911. |

Five earlier misses came from [a new primary's wait for spares](bugs/stall-blocked-spares-slow-a-new-primary.md).
