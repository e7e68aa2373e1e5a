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

The replicas' reason was nearly always the fair share, which is the limit on unanswered bytes. Four things led there. We inferred the first two from these runs and the code, and did not isolate them.

- **The limit had two caps in bytes,** 48 MiB in all and 16 MiB for bursts. They left 862f73da half a second of its peak, and a server that is twice as fast only 0.35 s.
  The burst allowance is now never less than one target delay's work, and the limit reaches 128 MiB. At most 48 MiB still leave the gateways, so the primary's queue is no longer.
- **Refusals fed on themselves.** A patient client sends a refused batch again, and each attempt is parsed. With six processors the loop then fell 64 MiB behind, and refused a million more operations for its backlog.
  The queue outlasted twelve of the search's decreases, and the rate fell from 2.4 to 1.3 million. That may be [the long back-off](what-binds-execution.md#the-worse-runs) that we had not explained.
- **One thinning stopped every replica at once,** for 0.9 s in two seconds in the worst run, which then refused 2.7 million. It came once in a run, about when the preload's ten million openings expire.
  That is within the scenario's own approach, but within the peak of a shortened search. It still holds execution for up to 0.3 s.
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

## Overload

Each row is one unchecked run on 32 AMD cores, with an overload of 12 to 14 s in place of 20.

| | The host took | Capacity, and commits, in thousands a second | p99 of a refusal, ms | Unknown |
|---|---|---|---|---|
| Before | 23% | 1,207 and 898: 74% | 532 | 75,285 |
| Twelve processors alone | 25% | 1,063 and 920: 87% | 69 | 3,147 |
| All three changes | 3% | 1,217 and 1,076: **88%** | **123** | 17,215 |

The last run is at [the limit of the link to the site of two followers](overload-on-full-links-and-in-batches.md#full-links), whose clients had all the unknown outcomes. It misses 100 ms, and we did not trace its late refusals.

## What did not gain

Both are in [one patch](execution-does-not-sleep-variants.patch), which applies to 15cd6e6b. These runs had three replicas on 18 Intel cores, and peaks of 12 to 14 s.

**Unlocking the lane's thread while it runs.** Go preempts the lane every 10 ms, and a locked thread then needs two wake-ups to go on. With `ZZU=1` the thread is locked only while it waits for a job.

| The median replica's ns for a record, waits included | Locked | Unlocked |
|---|---|---|
| Transfers | 330, 360 | 324, 334 |
| The mix | 740 | 724 |

The capacities were 2.72 and 2.26 million against 2.50 and 2.45, and 1.07 against 1.06 for the mix. That is too little to risk [the cold caches](what-binds-execution.md#the-lane-keeps-its-thread) on a machine with few processors.

**Four queued jobs in place of two.** We guessed that the lane runs dry when the loop is late. The lane was idle before a nearly full job for 48 to 79 ms a second with two jobs, and for 51 to 77 with four.
The capacity was 2.57 and 2.41 million, in one pair. So those entries probably commit in bursts. That patch also gives the keys of endings a guess of their own in the timeline, which is 2% of the mix's lane, and was not measured.

## What binds now

Still the serial lane. For transfers it has a job for 85 to 90% of the time, and its thread is off its core for a fifth of that, on a machine that is 75 to 85% busy. For the mix it has a job for 95 to 99%.
In a cluster's profile of transfers, the prefetch instructions are 13% of the lane, and no other function is over 5%.

One checked search with the mix, on 14 crowded cores and with the four jobs, kept every promise over 2.7 million writes.
