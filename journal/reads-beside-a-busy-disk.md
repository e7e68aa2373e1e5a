# Look-ups in memory have their own lane, and clients near the quorum send fewer requests

**Status: current.**

`sale` offers 550,000 transfers and 450,000 reads a second, and wipes a follower. On a disk it failed up to 870,000 reads, with a p99 of 50 to 139 ms in the rebuild.
We expected one cause, the copy's use of the disk. There were two, and the copy's rate control was neither.

## The trace

This is 77cc9c97 with counters at every gate, unchecked, on 32 cores with one disk. The host took 1.4 to 4% of the cores. Times are in ms.

| | On the disk | On the disk again | In memory |
|---|---|---|---|
| Failed reads | 153,269 | 0 | 0 |
| p99 before the wipe, and in the rebuild | 106, 65 | 52, 53 | 109, 60 |
| Reads' p99 in the rebuild | 950 | 71 | 140 |
| The generator's lateness at p99 | 10 | 11 | 9 |
| The copy, MB/s | 177 | 238 | 152 |

**The tail was the same before the wipe, and without a disk.** The cores were 80% busy, and each of a write's ten stages took 1.3 to 4 ms on average, even those that only pass a message on.

## Which reads failed

Only look-ups did, and five in six of them needed no disk.

| Case | The gate | Why |
|---|---|---|
| `sale` | A certificate's queue had waited for 250 ms | The wiped replica's neighbour gets 60,000 ids a second. A job of 128 ids had about 20 on the disk, and waited for it about four times. Three such jobs carry that load only while a read takes under 1.6 ms. |
| Overloaded volumes | Over 256 ids were pending | Execution lagged by 100 to 400 ms, and the limit counted the ids that waited for it. |

### What we changed

- A look-up first asks, in memory, which of its ids need the disk. If none does, it is answered at once, on a lane that nothing throttles. A peer's check of an absence does the same.
  The question is only a hint, so no answer depends on it.
- The disk's queue counts only the ids that need the disk, and a job has up to 128 reads in flight, and not 16. So 100 ids wait for the disk 3 times, and not 14.
  The guard against storms lowers that depth first, and then the number of jobs, as before.
- The limit of 256 is gone. The time bucket already keeps look-ups to their share of an overloaded disk, and the limit of 250 ms bounds their queue.

Three replicas were offered 700,000 transfers and 35,000 reads a second for 22 s. A control group capped each replica at 60 MB/s and 1,500 operations each way. Each row is one unchecked run on 16 cores.

| | Commits a second | Failed reads | Reads' p99, ms |
|---|---|---|---|
| 77cc9c97 | 371,000 | 139,728 | 1,204 |
| Two lanes and deep jobs, with the 256 counted on the disk's queue | 367,000 | 14,715 | 1,794 |
| And no such limit | 362,000 | 0 | 1,237 |

The second row failed because one job that waited 70 ms behind other reads earned a pause of 400 ms, and because reads come due in a burst when execution resumes.
The p99 that remains is execution's: it stops for up to 1.2 s while its segments wait for the disk. Those caps give reads and writes separate queues, which a real volume does not.

**The cost.** A look-up on the disk takes a second job: 0.84 hand-offs a call in the budgets, and not 0.44, and a fifth more allocations.
Under overload a storm's three jobs may take 384 ids between two pauses, where it had 256.

**Not built.** More jobs in place of deeper ones: each job holds a thread while it waits. Writing segments through the page cache: it would hide the fault only where memory is ample.

## What made the tail

Three replicas on 16 cores reproduce it, with half the connections. **At half the rate the cores were as busy, and the tail as long.**

| Transfers a second | Cores busy | p50 / p99, ms |
|---|---|---|
| 280,000 | 83% | 7.1 / 21.8 |
| 200,000 | 78% | 6.1 / 21.9 |
| 140,000 | 76% | 5.2 / 22.4 |

So the load was not the calls, but the requests that the Go client divides them into. A connection kept eight requests of each verb in flight, although with a base latency of 1.2 ms its own rule calls for two.
It sent fewer only once a queue of 5 ms had stood for 100 ms, and then at once a third as many. The queue drained, and all eight returned. So [the clients held the cluster at that queue](small-requests-fill-the-cluster.md), and swung around it.

Whole runs differed by a factor of two with the host's load. So one run changed variants every 600 ms, in a random order, and each variant had 10 to 20 such spells. This is 340,000 to 360,000 transfers a second, in memory.

| Variant | Writes' p50 / p99, ms | The unchanged code in that run |
|---|---|---|
| No posting lists, scrub, thinning or compaction at all | 8.5 / 24.3 | 9.0 / 25.3 |
| A time slice of 0.1 ms for the replicas' threads | 9.0 / 23.8 | the same |
| Twelve processors for a replica, and not six | 9.3 / 24.8 | the same |
| One read of each verb in flight | 6.5 / 19.0, but reads' p50 hardly fell | the same |
| At least two requests in flight, and not eight | 7.3 / 19.0 | 9.3 / 29.0 |
| A queue counts from 2 ms, and not 5 | 7.5 / 21.5 | the same |
| A queue counts from twice the base alone | 8.3 / 21.5 | the same |
| That, and every verb joins each write | 8.8 / 33.8 | the same |
| That, and at least two | 6.3 / 14.3 | the same |
| From 1.5 ms, and at least two, or three | 4.5 / 12.0 for both | 6.8 / 19.5 |
| **From 1.5 ms, and at least four** | 4.8 / 13.8 | the same |

The first row shows that no scheduler of background work could have gained anything. The lowest minimums cost a lone client, as five connections with 30,000 transfers a second showed:
p99 was 2.75 ms unchanged, 4.0 with two, 3.0 with three and 2.75 with four. With two, and no threshold for the queue, it rose from 2.5 to 4.25.
In `floor`, with two million accounts, even that last variant left p50 at 4.25 ms, and p99 at 8.75 against 9.25.

**What we chose.** A queue counts from 1.5 ms. The minimum falls in proportion to the base latency below 2.5 ms, down to four. So a client on the reference links keeps its eight.
A flat minimum of four added over a millisecond at p99 in the model of such a client. The chosen form was not timed in these alternating runs, but at a base of 1.2 ms it is the table's last row.
In a model of 300 connections and one server, p50 / p99 fell from 12.2 / 18.2 ms to 5.1 / 9.4. `day` and the fronts were not timed with it.

## At full size, on a machine that could not carry the load

The next machine of 32 cores had a host that took 13 to 21% of them, and a disk on which a write of the log took up to 1.5 s. These runs are unchecked, in this order.

| | ba83fa80 | 77cc9c97 | ba83fa80 |
|---|---|---|---|
| Commits a second in the rebuild | No report: a time limit ended the run | 451,000 | 442,000 |
| Refused writes a second | | 107,000 | 120,000 |
| Failed reads a second | | 82,000 | 53,000 |
| p99, ms | | 2,425 | 4,555 |
| Seconds until the vote | | 67 | 100, which is past the scenario's limit |

They do not rank the two builds. But they show that [look-ups still fail](bugs/reads-old-look-ups-are-refused-in-an-overload.md) once the disk cannot carry the writes.
Deeper look-ups take more of such a disk, which may be why the copy was slower.

## What stands in the way

- **The processors.** The generator and its clients take 8 of the 32 cores, and the replicas 17. A replica's profile is flat: system calls 26%, sessions 28%, look-ups 11% and execution 5%, which overlap.
  In half a second of the kernel's trace, 38% of the threads that woke while three or more cores were idle were put on a busy core, and a tenth of those waited for 2 ms or more.
- **The disk.** Without a copy, five replicas write 300 to 490 MB/s and read 200 to 450. A disk that throttles at 370 MB/s cannot carry that, whatever its scheduler does.
- **The receiver's writes bound the copy,** and not the guard. In the first table's runs the receiver was backlogged in 40 to 80% of its ticks, and the guard was tripped in under 2%.
  On the second machine the backlog was always unwritten chunks, and never indexing: six writes at once mostly took 8 to 50 ms each.
  We suspected the lock that a write into a sparse file takes. But six writers stored 939, 1,097 and 1,028 MB/s in a sparse file, and 1,167, 851 and 969 in an allocated one, so nothing was changed.
