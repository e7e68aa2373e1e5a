# Clients back off together, and the primary throttles itself while a replica catches up

**Status: partly superseded.** The clients' shared backlog estimate is gone: see [fair shares and deadlines](fair-shares-and-deadlines.md).
[Replication credit](replication-credit.md) has replaced the catch-up throttle.

With 40,000 clients (the *crowd*) on too few processors, goodput collapsed, and a restarted replica never caught up. The clients
in one process now share a measure of each backlog, limit their dials, and fail fast on calls that would miss their deadlines. The
primary limits its time spent executing until a returning replica has caught up.
[A review](checks/rate-control-review.md#the-rest) later tightened that throttle.

**Older words on this page,** and what they mean:

- the *floor*: a copy's minimum rate
- *hampered*: degraded
- the primary's *rest*: the catch-up throttle
- *turns at the kernel*: the semaphore on system calls

---

[The second check](checks/second-promise-check.md#failures) failed `hostile/crowd` on eight cores: 40,000 TLS clients, five replicas and
the links shared the machine, goodput fell to a few hundred a second, and a restarted replica never voted. The scenario
is unchanged. Figures are from eight-core virtual machines, whose speed differed, and drifted, by a factor of two or more.
So one run proves little, and the counters mattered more than the rates.

## What was wrong

**It was not the freeze.** At `1bb14bc` five runs of five collapsed, one of them without TLS, and all about 14 s into the load. That is when a
backlog that grows by 0.8 s a second reaches the 10 s deadline. In the run that we let finish, the cluster committed 6.6 million
transfers, and 382,000 of them were acknowledged in time.

| Cause | How we knew | Change |
|---|---|---|
| Each call started a writer. The caller then waited behind them in Go's run queue, so calls were made late, and one to a message. | The generator was 10.3 s late. With the client's other changes but not this, a run still collapsed at 14 s. | Writers start in turn, and calls gather meanwhile. |
| Late answers made clients ping, look at their timers every 40 ms, and dial. | 1,200 to 2,200 dials a second before any fault. | A process keeps one measure of each replica's backlog. Limits stretch with it, and a small batch waits for the last answer. |
| Calls with no time left were sent and executed. | The two counts above. | The client refuses them. |
| A dial that waited its turn lost the race to the next replica, and the client later came back. A dead address was dialled as fast as it refused. | Connecting took over 30 s, and later 12. After a kill, 13,000 dials a second. | The preferred replica keeps its head start while its queue of dials moves. A failed dial still uses up its turn. |
| The protocol's sockets waited in one line with the clients'. | Weakly: of two early runs on two machines, the one with this change reached 112,000/s, and the other 38,000. | Clients' small reads and writes take turns on a third of the processors. |
| A busy replica mistook its own delays for a slow link. | 3,000 changes of `hampered` a second reached one process's clients, and primaries handed over. | Delay that varies is not counted as distance. |
| A starved primary stalled for 200 to 900 ms now and then. | Gaps between its ticks, before it stepped down. | The election timeout stretches with the beacons' jitter, up to threefold. |
| The pull was starved. | The replica had a quarter of a core and nothing to execute. The pacer never made up the time of a late wake-up, and the window covered only the best round trip. Each fails a test alone; we did not separate them in the lab. | The pacer now makes up for wake-ups that are always late. The window covers the usual delay. |
| With that mended, it executed no faster than the primary. | 5,000 to 12,000 entries behind, for a minute. | The primary rests until it has caught up. |

The first four changes are `6395f06`, and the rest `8986247`, `8089110`, `afcfa38`, `9278e06`, `3f92dba` and `0abecd1`.

## Choices

**Ration the primary's execution, not its rate.** A cap on the rate would let one sick replica slow a cluster that has time to
spare. A cap on the share of time spent executing can't. Half was not enough on a shared machine, where a thread gets no more
for having more to do, so there the primary's pauses grow until the lagging replica executes twice as fast as the primary. With 600,000/s offered on 40 connections, a
restarted follower was 50,000 entries behind after three minutes and losing; with the change it voted after 22 to 42 s, in three runs.
(In a second run without it, it voted in 15 s, because goodput had collapsed to 4,000/s.) We could have seated it without
waiting for execution. That is safe, but it would then have failed every read while calling itself ready.

**Refuse in the client.** A request carries no deadline, and the backlog was in the callers, where no replica could see it.

## Guessed wrong

- Handshakes were the first suspect. They were a cost, but plain text collapsed alike.
- The first rule for refusing needed a backlog at the replica. Callers that were ten seconds behind held a *prompt* cluster to
  40,000 to 90,000/s. Since `d496049`, answers that come after their deadlines are also a reason to refuse, and the same load gets 180,000 to 330,000.
- Resting did not help a replica whose copy was at its floor, because the floor fell with the log's rate (`512180f`). We first blamed
  entries that were fetched twice; those were 7% of the bytes, and are now 3%.
- At first the primary rested for any replica that was behind. On separate machines, slower followers then held `peak` to 754,000/s, against 829,000 with no resting.
  Since `694beba` it rests only for one that has been away.
- Making new connections take turns at the kernel too let only 20 clients a second move. They now skip the line until their first call.
- Timers that took turns with the writers (`c28a7ad`) gave more goodput on two machines of three. But calls then ended up to 5 s after
  their deadlines, so that was undone.
- The simulator's seed 2435 then failed P5. A lost request had kept a deadline from a moment of the least rate (`739c0f3`).

## Where it stands

Twelve runs of twelve passed, checked: eight at `24ddde3` and four at `694beba`. The last column is the range over the phases from the freeze on.

| Machines | Runs | Before the freeze, a second | Restart to vote | From the freeze on, a second |
|---|---|---|---|---|
| Those that nearly kept up at first | 5 | 114,000 to 121,000 | 14 to 64 s | 80,000 to 128,000 |
| Slower ones | 5 | 62,000 to 101,000 | 30 to 42 s | 33,000 to 139,000 |
| The slowest | 2 | 36,000 and 57,000 | 14 and 19 s | 9,000 to 45,000 |

While the primary rested for the restarted replica, after the last phase, goodput fell as low as 19,000/s for a moment. The load generator
became a little cheaper meanwhile, for other reasons; twelve runs in a row had passed before that. Earlier versions passed two runs, and we stopped the rest
before their verdicts.

**Still missed.** Neither of the scenario's targets is met on eight cores: p99 is at or near the deadline. Once the generator is ten seconds late, calls
have no time to gather, and goodput sinks toward one transfer a message. On the slowest machine it stayed there. The clients of a dead replica need ten seconds
or more to move. A copy at its floor gains only 4 MiB/s and what the primary gives up, which is why the far site takes longest.
In five of the twelve runs the view changed with no fault: four times in the load's first seconds, and once to move the primary nearer to
a quorum. We think that the first come before the beacons have shown any jitter. One failure still often brings two or three views within a third of a second.

Five separate four-core replicas, with the same crowd on four more machines, 99 s, a freeze of 8 s and a kill; unchecked, one run each:

| | Transfers a second | Refused or unknown | p50 / p99 | New primaries with no fault | Restart to vote |
|---|---|---|---|---|---|
| `1bb14bc` | 83,600 | 27% | 1 to 2 s / 10 s | 4 | 45 s, once the load had ended |
| About `afcfa38` | 120,000 | 0.06% | 0.34 s / 4.3 s | 0 | 2.9 s |

`many-connections` at `739c0f3`, for its full minute and checked, on a 32-core machine that had other work: 120,000/s, p50 7.0 ms, p99 30.7 ms.

Not tried: 40,000 clients in as many processes, where each must learn of a backlog alone, and nothing bounds their dials together.
The simulator never reaches the primary's rest; a model in its unit test, and the lab, do.
