# A replica that is behind in execution stands last for election

**Status: current.**

## The problem

In `targets/sale`, the primary is killed soon after a wiped replica has regained its vote. Most such failovers stopped writes for 100 to 200 ms.
But in 4 of 13 runs at 88c03a82, on a quiet host, the gap was 300 to 1,700 ms, and 168,000 to 944,000 writes were refused.

## The cause

We guessed at a lost batch that held a send window, and at a debt of replication credit. Both were wrong. A log of each replica's state, every 50 ms, caught one more such run.

The rebuilt replica had the whole log on its disk, but 3,100 committed entries left to execute. Its peers knew that it was not eligible, and left it out of their own ranks. Its own rank took no account of that, so it stood among the first, and won.
A new primary's window opens only as the primary executes. So nothing was answered for the 1.4 s that its backlog took, while three followers were idle.

## The options

| Option | Verdict |
|---|---|
| Seat a replica only when its execution is level | That delays the vote, although the replica's disk already protects writes. A voter can also fall behind later. Not built. |
| Let two followers' hashes open the window | That mends a slow primary too, but changes flow control and bounds no memory at the primary. Not built. |
| Make such a replica wait two election timeouts, as a known slow one does | In an overload every replica may be behind, and each failover would then take 0.8 s longer. Not built. |
| **With over 1 MiB to execute, stand after every other member** | Chosen. If all are behind, an election among five begins 62 ms later. |

## The gain

The builds ran alternately on a machine of 32 cores, unchecked and with that log. `sale` had 1 GB of history, and the kill came 1 s after the vote.

| | The failover's gap, ms | Writes refused in it |
|---|---|---|
| Before | 118, 130, 202, 1,360 | 0, 0, 79,267, 787,959 |
| After | 106, 105, 143, 115, 146, 152 | 0, 30,304, 47,692, 0, 0, 0 |

At the earlier rate of five bad runs in 17, six good runs would come by luck one time in eight. So the better evidence is `TestAFollowerThatIsBehindInExecutionIsNotElected`, which fails without the rule.
A failover at this load can still refuse writes. We did not trace those refusals.

## What did not help

We also raised a replica's cap of six processors to twelve. In two pairs of `sale`, steady p99 was 57 and 66 ms with six, and 72 and 62 ms with twelve. In one pair of a shortened `wide`, it was 35 and 37 ms.
