# Execution does not sleep while it has work

**Status: current.**

## The problem

`capacity` stood at 1.79 times that of 862f73da, and writes were refused in six of nine peaks. [The lane's profile is flat](what-binds-execution.md), so we measured the time that a profile does not show.
[An instrument](execution-does-not-sleep.patch), which applies to 31aff21c, prints each second how long the lane had a job, how long its thread ran, and what it waited for.

These are milliseconds in a second, for one follower of five on 32 AMD cores, in shortened searches for the peak.

| | Had a job | Ran | Waited for readers | Waited for the prefetch | Waited for maintenance |
|---|---|---|---|---|---|
| `capacity`, three runs | 816, 814, 920 | 643, 603, 691 | 54, 50, 74 | 20, 14, 8 | 0, 32, 0 |
| `overload`, while the host took 23% | 904 | 429 | 154 | 1 | 0 |

So the lane's thread slept or waited for a core during a quarter of its work. Each sleep is dear: the replicas' threads together waited two seconds in each second for cores, on a machine that was 70% busy.

## Why writes were refused

The replicas' reason was nearly always the fair share, which is the limit on unanswered bytes. Three things led there.

- **The limit had two caps in bytes,** 48 MiB in all and 16 MiB for bursts. They left 862f73da half a second of its peak, and a server that is twice as fast only 0.35 s.
  The burst allowance is now never less than one target delay's work, and the limit reaches 128 MiB. At most 48 MiB still leave the gateways, so the primary's queue is no longer.
- **Refusals fed on themselves.** A patient client sends a refused batch again, and each attempt is parsed. With six processors the loop then fell 64 MiB behind, and refused a million more operations for its backlog.
  The queue outlasted twelve of the search's decreases, and the rate fell from 2.4 to 1.3 million. That may be [the long back-off](what-binds-execution.md#the-worse-runs) that we had not explained.
- **The search overshoots by design.** Once a queue has stood for the target delay, a refusal is right. Those refusals remain.

## The changes

**Execution runs the reads that wait for it.** A reader that met the lock used to be woken at the group's end. The next group then slept until that reader had got a core and had finished.
Now the reader leaves its read with execution, which is flat combining. A turn of up to 256 balances allocates two more objects for that, which raised the budget of `balances` by 0.004 objects a read.
Reads are not left with execution while it prepares a group, because that may wait for the disk.

**A replica whose execution is busy most of the time gets twelve processors,** in place of six. A lighter load keeps six, [which wake fewer threads](fewer-thread-wake-ups.md).

| Million transfers a second, in pairs on 32 AMD cores | Before | After | The lane waited for readers, ms a second | Refused to callers |
|---|---|---|---|---|
| Twelve processors alone | 1.93 | 2.24 | 54, then 67 | 157,000, then none |
| All three changes | 1.73 | 1.96 | 50, then 7 | 2.7 million, then none |
| The same again | 2.02 | 2.11 | 74, then 6 | 298,000, then 476,000 |

The peaks lasted about 20 s and were not checked. The host took 2 to 7% of the cores. The higher caps have no run of their own: a test of the controller shows what they add.
