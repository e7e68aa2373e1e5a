# One window, which only confirmations earn, limits what the primary proposes

**Status: current.**

The primary had four rules for how far its log may run ahead, and each had been added to correct the one before. One congestion window, `flow.Window`, replaces them.
The aim was to replace every limiter between a write and its answer, and to shrink `internal/replica/flow` by a quarter. **That aim was missed:** the other limiters stay, and the package grew by a tenth.

## Every limiter

| Where | Limiter | Now |
|---|---|---|
| Client port, loop | Quotas of memory, the loop's backlog, the pacing of refusals | Kept. They bound memory and processor time. |
| Gateway | The admission limit, its burst allowance, and its reset when a batch is overdue | Kept |
| | Fair shares, and each certificate's send window | Kept. One window at the primary cannot be fair, since its queue is first in, first out. |
| | Deadlines, and the smaller limit for short ones; the queue of old retries | Kept |
| | A stand-in's 64 KiB | Kept, and now also applied to a flood at a follower that lags |
| Both | The spacing of batches and entries | Kept. It batches, and limits no rate. |
| Primary | The queue's size and lifetime; 32 MiB of unwritten log | Kept |
| | The window that its own execution earned | **Replaced** |
| | The restart of that window if a new primary's quorum lags | **Deleted** |
| | The wait while every follower's execution is behind | **Deleted** |
| | The witness window, with its term and its pause | **Deleted** |
| | The rates for [a slow spare](what-a-slow-spare-may-cost.md) and for a returning replica | Kept. No answer waits for those replicas, so no confirmation says anything about them. |
| | The breaker of version 4 | Kept until an upgrade is finalised |
| Protocol | The bytes in flight to each follower | Kept |

Gateways could take their limit from the primary's window, and lose their own estimate. That was not built. It needs a new field, so version 4 would keep the estimate anyway, and the window does not see a gateway's own link.

## Figures

All are from the simulator, with writes of 1 KiB. "Before" is d85e2f24.

Five replicas, whose processors are the bottleneck, are overloaded for 21 s. The primary restarts and a follower pauses, so two primaries are needed. These are ranges over four timings.

| Each processor handles | Primaries, before | After | Longest gap in s, before | After | Answers, before | After |
|---|---|---|---|---|---|---|
| 18 Mbit/s | 7 to 9 | 2 | 1.8 to 2.1 | 0.5 to 0.7 | 4,729 to 5,137 | 7,585 to 7,705 |
| 9 Mbit/s | 9 to 14 | 2 | 2.8 | 0.3 to 0.7 | 2,033 to 2,425 | 3,325 to 3,569 |
| 4.5 Mbit/s | 11 to 12 | 2 | 2.7 to 3.7 | 0.7 to 1.2 | 465 to 613 | 909 to 1,253 |
| 2.7 Mbit/s | 12 to 14 | 6 to 11 | 7.8 to 9.7 | 3.2 to 5.3 | 81 to 165 | 137 to 273 |

The load jumps from 10 to 10,000 writes a second. Two seconds later the primary is killed.

| Round trip | The jump: failed writes, and the slowest in ms, before | After | The failover, before | After |
|---|---|---|---|---|
| 2 ms | 0; 8 | 0; 8 | 3,400; 428 | 3,400; 426 |
| 30 ms | 0; 144 | 0; 158 | 3,520; 584 | 3,520; 594 |
| 80 ms | 2,240; 622 | 760; 486 | 3,660; 888 | 3,660; 926 |

Every follower executes slowly, and more is offered than the followers execute.

| The followers | Answered and unknown, before | After |
|---|---|---|
| 500 writes a second | 5,787; 333 | 7,455; 0 |
| 60 | 822; 0 | 878; 20 |
| 15 | 198; 0 | **175; 18** |
| 15, and 100 ms away | 155; 24 | **120; 75** |
| 0.5 s for each job, of any size | 1,201; 0 | 1,407; 0 |
| 0.75 s for each job | 767; 100 | 989; **199** |

[The random score](grey-score.md) fell from 19 misses of 150, with the gateways' resend, to 11, of which 4 still fail after 35 s. Most of that gain is probably from [not waiting for blocked spares](bugs/stall-blocked-spares-slow-a-new-primary.md).
Needless changes of view are as before: 1 in 40 healthy runs, and none in 40 overloaded runs.

## What failed on the way

Each row is one change, made to the design as it then stood.

| Tried | What happened |
|---|---|
| Every view begins at 16 KiB | The failover at 80 ms failed 8,580 writes. Hence the first window of 0.15 s of the recent load. |
| A span of 0.4 s, without pacing | At 9 Mbit/s there were still 3 to 6 primaries. Followers whose syncs take 0.3 s got a tenth of the load, since the window took their latency for a queue. |
| A span of 0.8 s, paced in eighths, sixteenths or thirty-seconds | Two primaries at 9 Mbit/s, with each. **Pacing is what ends the depositions,** and not confirmation or slow start, which alone left 8 to 10 primaries. |
| Slow start at the gateways too | No gain beyond the noise. |
| A span that adds the measured round trip and sync time | Slow processors inflate the round trip: 2 to 4 primaries at 9 Mbit/s. |
| Every prompt confirmation earns two or three times its size | A steady load earned a window of 1.6 s or more. When the primary's link then fell to 40 KB/s, writes failed for 27 s, where 20 are allowed. |
| The base latency is learnt only from flights under 16 KiB | Beside jobs of 0.75 s, answers fell to a tenth. Hence the drain. |
| After a drain, one entry goes alone | That entry may be a large batch, whose time passes for the base latency. Beside followers that execute 60 writes a second, unknown outcomes doubled. So a delay of over 0.8 s is learnt only slowly if every window is confirmed in one piece. |
| A drain after any late confirmation | Saturated execution confirms in lumps, and one second then committed 22% of the capacity. So only a small window drains. |

The smaller window also uncovered a thin margin in the progress monitor. In an overloaded bare quorum, a follower that was no better replaced the primary at 2 of 12 timings.
The rate to beat could be one entry short, which a longer pipeline had probably hidden. That entry is now added, and none of 40 timings changes the primary.

## Overload on real processes stopped at a thinning

Offered over 1.5 million transfers a second, a cluster had gaps of 1 to 2.6 s. We expected a fault in admission control, and were wrong.
Samples of each replica's progress showed that all of them stopped executing at the same position, while their disks were idle. In a profile, thinning took more time than execution.
The lab's ids each left a kept receipt, so a thinning lasted longer than a checkpoint interval, and execution waited at the checkpoint that ends it.

d4d7313b made thinning parallel. Execution now also keeps step with a thinning that is late, once half of the interval has gone and only while the log grows by over 16 MiB a second. The window passes that pace on to the gateways.
`TestAFastLogWaitsForAThinningALittleAtATime` shows the effect. Keeping step from an eighth of the interval was worse than not at all: on a very busy machine, where the parallel thinning was in time, it caused gaps of 235 and 349 ms, against 55 and 60.

**Not shown:** that goodput stays at capacity on real processes. Every later run was on a machine so busy that the load generator fell seconds behind. Offered 1.6 to 2.5 million transfers a second there, no view changed, and the longest gap was 0.48 s.
`retry-storm`, `noisy-neighbour`, `calm-after-overload` and `overload-then-failure` passed once each with late drafts of the window. At d036919d, while the link emulator ran 27 to 42 ms late at p99, three of the four failed, and `noisy-neighbour` missed its target for p99.
`retry-storm` had a p99 of 1,032 ms, where 1,000 are allowed. `calm-after-overload` acknowledged no write for 15 s.
In `overload-then-failure`, a replica called the cluster available for 5 s while it failed writes. None of these failures was traced.
