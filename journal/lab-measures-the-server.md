# The lab measures the server, and not itself

**Status: current.**

At capacity the load generator took 28% of the machine, and under overload it took the replicas' cores. So a faster server could not have shown its speed.
`capacity` was the best 3 s of a climb, which mostly ended before thinning began. Two commits were compared each under its own generator, so a cheaper generator would have looked like a faster server.

## The generator

Each write was one call of the Go client, with its own lock, clock readings, callback and hand-off. Now the calls of one kind that come due on a connection during one sleep share a call.
Each keeps its own due time, so latency still has no coordinated omission. The callback only keeps the answer, and another goroutine converts it.

| 700,000 transfers a second, 18 busy Intel cores, one unchecked run of 5 s each | The generator's cores | p50, ms |
|---|---|---|
| The generator of 862f73da, in four processes | 3.69 | 15.1 |
| Shared calls, and sleeps of a 32nd of the latency in place of a 128th | 2.81 | 11.5 |
| … with sleeps of at least 1 ms | 2.57 | 10.8 |
| … of 2 ms | 2.43 | 10.8 |
| … and two processes | 2.19 | 9.5 |
| … or one | 2.08 | 10.0 |

**None of this is a gain for users.** `capacity` uses 1 ms and two processes, which leaves room for a server of several million a second. The other scenarios keep their settings.

We expected long sleeps to cut the cost to a third, and they saved 9%. A profile at 900,000 a second says why. The Go client and its sockets take about 55% of the generator's time, and Go's scheduler 10%.
The lab's own work is a quarter: 7% to make operations, 7% to count answers, 6% to walk the schedule and 5% to identify the records that the log's reader gets. So the next gain is in the client, where users get it too.

A prototype also drew the Poisson gaps from a table, and had a second path for shared calls that payments and reads could not use. We took neither. Drawing the gaps costs under 1%, and a table would have changed every seed's schedule.

## Capacity over 30 s

`seek-peak` is a congestion controller for the load. It cuts the rate by 5% after a second in which most writes took over 100 ms, or 1% were refused. Otherwise it raises the rate, faster with each calm second.
The capacity is the mean rate of receipts over 30 s, after an approach in which history begins to expire and be thinned. A search by trials of 30 s would take minutes, and give only multiples of its step.

**We wanted the posting lists to keep up as well, and failed.** A busy replica [puts its lists off](lists-yield-to-execution.md), so we tried three controllers that also followed their lag. Each had one run, on 862f73da.

| Controller | Machine | Result |
|---|---|---|
| Cut the rate while the lists trail by over 2 s, and lose ground | 18 cores | 490,000 a second. Lists that keep up trail by 1 to 2.5 s, so it followed noise. |
| The same, with 5 s | 18 cores | It swung from 1,230,000 to 550,000 and back up, with a period of about a minute. |
| Proportional-integral, for a lag of 3 s: [the patch](lab-measures-the-server-lists.patch), which applies to 6542cb42 | 32 cores | It fell from 1,260,000 to 64,000. |

We had guessed that lists catch up as soon as there are cores to spare. In the last run the backlog of 8 million records fell by only about 350,000 a second, even at a tenth of the load.
So the lag is a target of its own, and the capacity is measured with the lists switched on, and behind. A build that gains capacity by putting off more lists shows that in the target.

With payments, resolves follow their holds by 20 s. A rate that rose by 10% a second passed 440,000 before any resolve was due, and then fell to 120,000. So that scenario rises by at most 2% a second.

## Payments at a changing rate

A hold's deadline follows from its number, so that a retry from any process, and the checker, can compute the same body. A change of rate now names the call at which it begins, half a second ahead, and the recording lists those changes.
A process that hears of a change too late fails the run, with a message that says so. An agreement in two phases would have needed a third, because one process reads the holds that another sends.

## Comparing commits

`ledgerlab compare` runs one lab against several servers. Formats and cluster versions differ between commits, so each commit's own lab runs an empty scenario, and the preload is taken from that lab's cache.
That works for commits that were made before the command was. Preloading with the newest code at an old cluster version would have stopped working with the first new format.

## The other instruments

- **The run queue** comes from each thread's `schedstat`, which the lab reads only between phases.
- **The tracer** is behind the build tag `trace`, and an ordinary binary has none of its symbols. The prototype also traced the collector, through a private variable of Go's runtime, and counted system calls. We left those out.
- **The skeleton** keeps only the form that is the floor: sleeping threads, the lab's emulator and a real disk. In the prototype, polling and io_uring each gained at most 0.1 ms.
- **The page cache** is limited by evicting random parts of a replica's files, which needs no privilege. A control group would evict cold pages first, and so be kinder. We did not try one, because it needs root.
