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

## The misses

| Cause | Seeds | What became of them |
|---|---|---|
| A forwarded batch or its answer was lost. | 1013, 1023, 1031, 1058, 1079, 1092, 1114, 1118, 1119, 1121, 1138 | [Gateways resend.](bugs/stall-lost-answers-depose-no-primary.md) With 30% lost, a single write can still use up its second. |
| A new primary slows writes for about 3 s, for spares that have lagged since the handover. | 1009, 1035, 1057, 1126, 1133 | This is [the rule for spares](bugs/stall-blocked-spares-slow-a-new-primary.md). |
| The primary holds writes to the pace of a slow spare. | 1020, 1059, 1110, 1113 | That is what `max_follower_lag` asks for. |
| The first candidate is grey too, and the primary's thin link and pauses delay each trial by over a second. | 1072 | Writes fail for up to 5.8 s. |
