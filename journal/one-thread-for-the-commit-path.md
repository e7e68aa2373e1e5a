# One thread reads the peers, runs the loop and does short jobs

**Status: current.** It builds on [the loop without a goroutine](fewer-thread-wake-ups.md).

## The problem

At only 5,000 transfers a second the primary used 1.6 cores, of which execution took 0.03. Each replica made 13,000 context switches a second.
On a virtual machine each costs about 25 µs: a profile with the kernel had 21% in switching and 10% in waking other processors.

Go pays for two or three switches where one would do. A thread that gets work wakes another to look for more, and that one spins and goes back to sleep.
The monitor thread, which the first system call after an idle moment wakes, took another 5%.

## The design

A `reactor.Thread` sleeps in `epoll_wait` itself, and Go's poller does not watch its sockets. So a packet wakes exactly one thread.

- The peers' protocol connections are read there, as coroutines. All frames that have arrived share one turn of the loop.
- A lane whose recent jobs all took under 150 µs runs its jobs there. That is execution, prefetching and balance reads, at a light load.
- Such a job can still meet a slow disk. The next tick then moves the thread to a new goroutine, and the lane goes back to a worker. The thread loses 11 ms at most, and other goroutines run the loop meanwhile.

## What each part gains

`steady` with TLS and 200,000 accounts, 4 s a run, unchecked, on an idle machine of 32 cores. Three rounds, alternating with 1a9dd3f2. Latency is for the primary's site.

| 5,000 transfers/s | p50, ms | The primary's cores | The far follower's cores |
|---|---|---|---|
| 1a9dd3f2 | 5.06, 4.86, 4.93 | 1.64, 1.61, 1.58 | 0.99, 0.97, 0.97 |
| The thread reads the peers | 4.93, 4.77, 5.06 | 1.34, 1.32, 1.40 | 0.97, 0.93, 0.97 |
| And a second such thread writes the log | 4.93, 4.77, 4.83 | 1.38, 1.33, 1.32 | 0.97, 0.95, 0.96 |
| And the first runs jobs under 150 µs | 4.70, 4.42, 4.64 | 1.20, 1.18, 1.19 | 0.89, 0.84, 0.86 |
| The same, under 400 µs | 4.77, 4.54, 4.70 | 1.22, 1.17, 1.21 | 0.88, 0.84, 0.87 |
| 150 µs, and such a thread for each of the three lanes | 4.83, 4.54, 4.99 | 1.24, 1.21, 1.29 | 0.94, 0.89, 0.96 |

| 120,000 transfers/s | p50, ms | p99, ms | The primary's cores |
|---|---|---|---|
| 1a9dd3f2 | 6.24, 5.66, 5.76 | 11.0, 8.6, 8.8 | 2.78, 2.75, 2.72 |
| The thread reads the peers | 5.70, 5.54, 5.95 | 8.3, 8.2, 9.0 | 2.82, 2.76, 2.76 |
| And the log's thread, and jobs under 150 µs | 5.70, 6.37, 5.98 | 8.6, 10.5, 9.2 | 2.64, 2.58, 2.62 |
| And a thread for each lane | 5.98, 6.56, 6.40 | 9.6, 11.3, 10.5 | 2.70, 2.68, 2.66 |

The one thread and the short jobs were kept. At the reference load they save 5% of the processor time, and no latency.

## What failed

- **More threads that sleep in the kernel** gained nothing, for the log or for the other lanes ([the patch](one-thread-for-the-commit-path.patch)).
- **An earlier prototype** also read and wrote the clients on this thread. One client that stopped reading then blocked the replica.
- **Parking an idle thread** in Go's poller ([the patch](one-thread-that-parks.patch)). A thread that sleeps in the kernel for over 10 ms stirs Go's monitor thread, which then takes a quarter of an idle replica's 0.25 cores.
  Parking after 4 ms saved up to 0.05 cores. But at 50 transfers a second, p99 rose from 5.8, 5.0 and 5.6 ms to 10.2, 10.3 and 10.3. The likely cause is that no thread was left in Go's poller.

## What binds it now

The aim was 0.3 cores at 5,000 transfers a second, and it is missed. [Followers that count quorums](answer-where-the-client-is.md) have since doubled a follower's packets, so every replica uses 1.1 to 1.3 cores.
The cost goes with entries, not with transfers. One profile of all five replicas at 2cc0ed1c, with the kernel:

| | Share |
|---|---|
| Go's scheduler, and waking workers | 18% |
| Writing and syncing the log | 14% |
| Sending to peers | 13% |
| Reading from peers, and waiting for them | 15% |
| The loop's own work | 15% |
| Reading and answering clients | 10% |
| Execution and prefetching | 4% |
| Answering the lab's polls of status | 3% |

The shares are rough, since some overlap. The log and the peers' sockets alone come to 0.5 cores. So only fewer entries could meet the aim, and that means waiting longer for each. We chose latency.
