# A trial may not lower the rate that the next must beat, and two overload scenarios still fail

**Status: partly superseded.** The failures of [`noisy-neighbour`](bugs/stall-trials-starve-modest-certificates.md) and [`retry-storm`](bugs/stall-go-clients-turn-overload-into-a-dial-storm.md) were fixed later.

At 522fc07 the lab's `noisy-neighbour` and `retry-storm` failed their required targets, although the simulator's sweeps passed. No write was lost, and no rule of the checker was broken.
**Both scenarios still failed after this entry's changes.** `noisy-neighbour` [passes now](bugs/stall-trials-starve-modest-certificates.md). This entry says what we found, what we mended, and where to go on.

In both, the bottleneck is a link between sites, which all the replicas and clients of a site share. The simulator's tests of overload give each replica, or each pair, a link of its own.
Each figure below is from one run, on a machine of 32 cores. The first run of each scenario had a nearly quiet machine, and the others a load of 30 to 140.

## A healthy primary was replaced

A full link makes the [progress monitor](progress-monitor.md) ask each follower for a trial. The probes cross the same link as the log, so the primary commits less.
The next trial had to beat only that lower rate. In one trace, eight trials followed each other within 2.5 s, their rate fell from 0.8 to 0.35 MB/s, and commits stopped for 2 s.
So a follower that is no better can pass. In `noisy-neighbour`, throughput halved when the first trial was due, and the primary handed over two seconds later.

Three things changed, each with a unit test.

- For 1.8 s after a failed trial, the next is no easier.
- A follower's first trial comes 0.9 s after the last failure, so that the last probes have left. Each follower that fails therefore delays the replacement of a grey primary by that long.
- A gateway judges an overdue batch by the queue that the batch joined. It used to look at what was left of the queue, and so dropped its limit to the minimum whenever a long queue drained.

| `noisy-neighbour` | Changes of view | Transfers that the modest certificates lost in `bulk` |
|---|---|---|
| At 522fc07 | 1 | 6,342 |
| With the first and third change | 0 | 4,411 |
| With all three, in three runs; the last two with the client's changes below | 0 | 1,056, 3,205 and 1,134 |
| At 522fc07 with no trials at all, as an experiment | 0 | 0, and every required target was met |

**What remains is the cost of the trials.** The first comes when the burst allowance has already made a queue of a second. It makes that queue longer, and the modest certificates' writes are refused.
A trial should cost less, or wait until admission control has drained the burst. We did not repeat the wide sweep of grey faults after these changes.
A simulator test with shared links passed even before them, so we did not keep it. It had no bulk writer.

## The backlog drains too slowly

This has [since been fixed](bugs/stall-go-clients-turn-overload-into-a-dial-storm.md).

`retry-storm` drained at 69% of capacity, and at 24 to 60% in later runs on the busier machine. The target is 80%. Traces of the gateways and the clients showed four things.

1. **Trials,** as above. With no trials, the backlog drained at 74%, and was gone in time.
2. **Go clients change replicas.** A queue, or a refusal that is held back for 750 ms, looks like a faulty replica. 400 clients switched 50 to 100 times a second, and most of those switches
   were not fast failovers but a replica that counted as not ready, or the return from one. A client that drops a link resends what was in flight.
   Its writes may then also cross the full link between sites. We did not measure that traffic.
3. **Callers spin.** The Go client refuses a call that has less time left than the connection's base latency, and does not pause before that refusal. A connection that opens during the overload
   takes its first response, of about a second, for the base. One process made 1.7 million such calls in 3 s, and read its responses late.
4. **The cluster idles while a backlog waits.** For up to a second at a time, the gateways held almost nothing and refused nothing. The likely cause is that a client sends no small batch
   while its last request is late, and a held refusal is such a request.

We tried two small changes to the client: no fast failover for a second after a refusal for general overload, and a pause before the refusal in point 3.

| The client, with the three changes above in the replicas | Drain, as a share of capacity | p99 when the backlog should have gone |
|---|---|---|
| Unchanged, in three runs | 24, 46 and 31% | 3.9, 4.3 and 7.2 s |
| With the first change, in one run | 47% | 49 ms |
| With both, in two runs that met every target | 82 and 84% | 60 and 40 ms |
| With both, in the other two runs | 38 and 43% | 25 and 24 s |

So with both changes the scenario either passes or ends far worse than before, and neither has landed. We don't know what decides between the two.
Our guess is a connection whose base latency stays too high, so that it sends one call at a time. Trace a bad run on a quiet machine first.
