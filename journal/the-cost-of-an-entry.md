# The cost of an entry: fewer packets, frames and hand-offs

**Status: current.**

## The problem

At the reference load the busiest replica used 2.9 cores, and a skeleton with the same links, TLS and syncs used 0.8.
A profile with the kernel, on 18 cores of a busy machine, had these thousandths of a core at the primary:

| Background | Clients | Execution | Go's scheduler and wake-ups | Sending to peers | Reading peers | Waiting in epoll | The loop | The log |
|---|---|---|---|---|---|---|---|---|
| 293 | 329 | 209 | 286 | 202 | 121 | 131 | 390 | 128 |

## Reads were the largest part of the packets

Only 5% of calls are reads. But each replica began about a thousand rounds a second, with four or five packets each, and all took the urgent connection, whose reader and writer are goroutines.
They now take the connection for entries unless it queues, and wait up to 0.75 ms for a frame that leaves anyway. From version 7, all that one step sends to a peer is one frame, a *bundle*.

These are three runs of 6 s of `floor`'s steady load, unchecked, on a quiet machine of 32 cores. Latency is for the primary's site, in milliseconds.

| | The primary's cores | The link emulator's | Writes' p50 | Reads' p50 |
|---|---|---|---|---|
| Bundles, with reads on the urgent connection | 3.08, 3.03, 2.92 | 2.03, 2.22, 2.25 | 7.62, 5.79, 5.82 | 5.69, 4.57, 4.51 |
| **Reads ride on the commit's frames** | 2.47, 2.48, 2.43 | 1.66, 1.68, 1.65 | 6.11, 5.92, 5.98 | 5.34, 5.18, 5.15 |

The host disturbed the first run. A read pays about 0.6 ms, and is still faster than a write.

## The log asked for its file's times

After each sync the log checks that its file still has a name. It did so with `fstat`. From Linux 6.13, a file whose times have been read gets a new time at its next write, so every sync also wrote the inode.
`statx` can ask for the count of names alone. In `BenchmarkWrite/16KiB/direct/reused`, alternating on a busy machine, p50 fell from 390, 299 and 255 µs to 313, 198 and 173.

## Which thread does what

[The prototypes](the-cost-of-an-entry.patch) apply to 77c958f7, and the variable `X` chooses among them. The runs are as above. Each row adds to the one before, until the rows that begin with "or".
The last six rows ran after the others in each round.

| | The primary's cores | A near follower's | p50 | p99 |
|---|---|---|---|---|
| 77c958f7 | 2.47, 2.48, 2.43 | 2.39, 2.44, 2.36 | 6.11, 5.92, 5.98 | 11.6, 12.3, 12.5 |
| A thread each for the log, execution and prefetching | 2.69, 2.31, 2.33 | 2.41, 2.23, 2.37 | 6.66, 6.14, 6.05 | 12.9, 13.4, 11.5 |
| A request wakes the loop's thread, and does not run the loop | 2.34, 2.27, 2.51 | 2.25, 2.29, 2.17 | 6.40, 5.89, 6.11 | 12.3, 11.3, 12.7 |
| **Jobs run on the loop's thread by their mean time** | 2.18, 2.24, 2.09 | 2.03, 1.99, 1.93 | 6.18, 6.24, 5.92 | 13.7, 14.0, 11.6 |
| Clients on the loop's thread too: the skeleton's shape | 1.86, 1.86, 1.70 | 1.82, 1.66, 1.78 | 6.91, 6.69, 6.14 | 13.3, 13.2, 11.6 |
| or with only that thread running the loop | 1.73, 1.64, 1.67 | 1.65, 1.56, 1.54 | 7.30, 6.75, 6.82 | 15.2, 12.5, 14.0 |
| or with time slices of 0.1 ms | 1.87, 1.72, 1.77 | 1.74, 1.68, 1.66 | 7.04, 6.59, 6.69 | 14.7, 12.2, 12.3 |
| or with reads' messages sent at once | 1.87, 1.97, 1.75 | 1.84, 1.88, 1.93 | 7.01, 6.43, 6.69 | 14.1, 12.0, 13.0 |
| or with twice the spacing | 2.02, 1.73, 1.77 | 1.80, 1.71, 1.71 | 7.39, 6.50, 6.75 | 14.5, 12.5, 12.9 |

**The wrong guess was that latency would follow processor time.** It went the other way. One thread saves a third of a core, because a busy thread takes larger rounds. But each of a write's six passes then waits for such a round.
Latency is the main job, so clients keep a thread of their own. What was kept:

- **The log has a thread.** Handing a job to a goroutine woke two or three threads.
- **A lane goes by its mean.** Before, one preempted job sent the next twenty to a worker, so at the reference load nearly all went there.
- **A write that would only wait for its spacing takes no turn.** It joins the next turn, which an answer in flight is sure to bring. So the write leaves no later than before.
- **Urgent frames** are read on the loop's thread, and written by the turn that makes them.

## Frames, hand-offs and objects

These are the budgets' counts at the primary, for one entry that has the cluster to itself.

| | Frames | Objects, for an entry of one transfer |
|---|---|---|
| 0b742ac9 | 25.9 | 151 |
| Bundles, from a slab of memory | 20.6 | 107 |
| Messages are encoded and decoded without a copy on the heap, and ticks allocate nothing. Version 7's executor has a share in this. | 20.6 | 58 |
| A follower that counts quorums itself is told of a commit only at the next tick | 16.7 | 55 |
| The aim | 15 | 50 |

Of the 16.7 frames, twelve are the entry, its acknowledgements and the primary's own reports, three are hashes, and the rest are the forward and the ticks' share. Each is some answer's quickest way.
If a follower's reports stop, one write there now waits up to a tick. Dropping the primary's reports as well would have met the aim, but then any one slow sync would cost that tick.

The budgets still count 5.6 hand-offs, since a job counts whether or not a thread wakes for it. Two are the log's. The others are prefetching and execution, which at the reference load now run on the loop's thread.

## An idle replica

Go's monitor thread takes a thread that sleeps in the kernel for 10 ms to be hogging, and then polls every 20 µs for a while. A thread with recent work now wakes every 7 ms to yield.
That took the monitor from 19 thousandths of a core to 3, in one profile each. With nobody polling its status, an idle replica used 0.107, 0.118 and 0.106 cores at 0b742ac9, and 0.071, 0.066 and 0.062 at d02c048c.
Those runs alternated, for 4 s each, on a busy machine. A wake-up costs more on an idle one. What is left is mostly the wake-ups of timers.

The simulator's profile was flat: ticks took 17%, steps 14%, receiving 10%, and `State` of the protocol and of the store 8% together. We cached a median and skipped empty records in beacons, which that profile had at about 2%.

## Together, and what binds now

These runs have all the work between the two commits, including the executor's and the background scheduler's. They alternated, for 7 s each, unchecked, with data in memory, on 18 cores of a busy machine.

| `floor`'s steady load | 0b742ac9 | 0ae016fd | The skeleton, one earlier run |
|---|---|---|---|
| p50 in the primary's site, ms | 5.50, 5.12, 5.73 | 4.48, 4.13, 4.48 | 2.80 |
| p99 | 14.2, 13.8, 13.7 | 8.8, 7.7, 11.3 | 3.7 |
| The primary's cores | 2.42, 2.36, 2.35 | 1.74, 1.74, 1.70 | 0.98 |
| Its wait for a processor, s/s | 2.04, 1.88, 2.27 | 0.60, 0.41, 0.58 | |

In one heap profile the primary allocated about three objects a transfer, of which a quarter answered the lab's polls of status.

No stage binds alone. A traced run of the prototypes put the fastest 90% of writes 2.6 ms above the links: 0.3 in the generator and client, 0.4 in the port, 0.65 waiting to be forwarded and proposed, 0.7 in two crossings, 0.1 in the write, and 0.45 in execution and its confirmation.
The slowest 1% had 1 to 2 ms more in most of those stages, in the same run in which the generator itself was 1.5 ms late. That is the wait for a processor.
In the last profile, 0.65 of the primary's two cores were background work, mostly posting lists. Of the rest, about a third is system calls.

On one shared disk, p50 was about 6 ms in the runs further up, on another machine. We did not trace the disk's part there.
