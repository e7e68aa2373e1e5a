# Under overload, gateways shed old retries and the primary bounds follower lag

**Status: partly superseded.** Partial refusal is gone: see [fair shares and deadlines](fair-shares-and-deadlines.md).
[Replication credit](replication-credit.md) has replaced the follower lag bound, and closed the open failure.

Under overload, old retries used up the disk, and followers outside the quorum fell so far behind that one failure stopped writes.
A gateway now refuses just the calls that may hold an old retry. The primary also slows down to keep one spare replica within a
few seconds. [One such failure is still open](checks/fifth-promise-check.md#failures).

**Older words on this page,** and what they mean:

- *courtesy*, or the primary's *rest*: the catch-up throttle
- admission's *credit*: its burst allowance
- a client's *lanes*: its limit on requests in flight
- a *merge*: a compaction
- a *preview*: a prefetch
- the *reserve*: the follower lag bound, or the spare replica that it keeps close
- the *screen*: the duplicate pre-check
- a *suspect*: an id that may be a duplicate, now called a candidate
- *upkeep*: background maintenance

The *storm* is the overload with its retries, and a *climb* is the ramp of load that measures capacity.

---

This follows [admission-control-by-queueing-delay.md](admission-control-by-queueing-delay.md). Figures are from a 32-core machine whose host had other work, with counters added, and
*unchecked* unless said. Its disk and processors varied by a third from run to run, so single runs show causes, and not gains.

## Where the disk went

Per second, for five replicas on one disk, before these changes:

| | A plain load at capacity | The storm |
|---|---|---|
| Commits | 1,079,000 | 660,000 |
| Written: log, segments and accounts, index | 329, 340 and 98 MB | 218, 198 and 90 MB |
| Long reads: segments (the scrubber and a tailing client), merges, the log (late followers) | 100, 20 and 48 MB | 111, 33 and 0 MB |
| Short reads of the index | 4,200 | 10,700 |
| Records sought on disk: by the screen and look-ups, by previews | 1,400 and 300 | 3,700 and 1,500 |
| A write of the log | 4.2 ms | 9.3 ms |

The storm adds few bytes, but many short reads, and the device takes them in one line with the log's writes.

## Shedding old retries

Nearly every request held one or two, so refusing whole requests could not help. There were two ways to refuse less:

- **Refuse the request, and name the suspects**, for the client to send the rest again. Nothing is ever partly committed, but nearly
  every request would cross and be screened twice. Not built.
- **Refuse single calls** (7cc0e94). A client that is being refused anyway sends a bit for each operation, set where a call begins.
  The replica takes out the calls that have suspects before anything is forwarded, and gives them zero receipts. A batch in doubt is never divided.

The screen's reads fell from 8,200 a second to 600, and previews' from 4,700 to 300. But the index still had 9,000 to 11,000 short reads a second
when the cluster was at its fastest. We think that those are retries whose ids were in memory at the screen and on disk a third of a second later; we did not prove it.
A call that is shed learns so only with its request's answer, some 300 ms later.

## The generator, and the client

- `Op.Validate` put every operation on the heap, for the sake of an error message. That was two thirds of the generator's garbage, and its
  lateness came in the seconds that had a collection. Users' programs paid the same.
- Each of twenty pacers walked the whole schedule, for 27% of the generator's time. Now one walk serves a process (26532af).
- **Fewer pacers failed.** Eight could not keep up, fell a whole deadline behind, and lost two fifths of the commits.
- A throttled call is refused without the client's lock, and refused batches are reused. The two backlogs' locks did not show in the profile, and were left.
- Slow refusals, traced on thin links, were mostly second attempts that had sat out the backlog's delay. There is now no second attempt behind a lasting backlog. More lanes
  under overload, our first guess, changed nothing. On those links refusals still took 86 and 208 ms at p99, from 238 and 270.
- A batch in doubt now takes the place of new calls. On those links, unknown outcomes fell from 6,300 and 10,500 to between 100 and 2,700.

## Stock clients

A full replica now refuses before it decodes. A refusal of 100 transfers over gRPC costs 220 µs, from 330. **That did not cure the collapse.** With three
replicas on two cores, which commit about 250,000 a second, 1,600,000 offered gave 102,000 timely commits both before and after. There the processors are the limit,
the queue is in the sockets and the clients, and the replica is never full.

## A sudden rise of the round trip

Admission now believes the last two beacons, unless it is refusing writes, and leaves a light load 64 KiB of credit. In the simulator, 200 ms more had
cost a fifth of the writes for two seconds, and now costs none. Paying off the credit only while the wait grows did not help: it grows for the first 400 ms either way.

## The reserve

`hostile/storm` was written to check the shedding under faults, and **broke P5**: no write was acknowledged for 10.5 s. Other runs had gaps of 8.1 and 8.4 s, and
the earlier server 2.3 and 6.8. The two followers that share a link each got half of the log, and fell further behind for as long as the overload lasted. When a
member of the quorum died, it had to wait for them. The same holds on 1 Gbit/s links above about 1,040,000 transfers a second, by arithmetic.

Under overload the primary now keeps one replica beyond the quorum within a few seconds' work (2e5325a). The same scenario's gaps were then 2.6, 2.5 and 2.1 s.

That first version could stall. An independent check paused every disk for 0.7 s at half capacity, beside two very slow followers. The primary took the pause for
an overload, and the rate during the pause for the quorum's real pace; holding back then kept a queue standing, and a fifth of the writes got through. Now an overload must last for two reviews, the quorum's
pace is the best of that time, and holding back is lifted now and then to see whether a queue still stands. In the simulator, a failure after 4 to 25 s of overload then costs 1.8 to 4.9 s.

The catch-up throttle could not do this: it rations the time of execution, and a cluster that its links limit hardly executes. The price is that a lasting
overload goes at the pace of that pair. Three replicas, or four that are left of five, have no reserve, and nor does a cluster whose pair has under a third of the quorum's pace.
Those can still stop for long, and so can one that outruns its pair without being overloaded.
Under a true overload, a reserve that is already far behind holds the primary to half of its own pace until it has caught up.

## Where it stands

The whole scenario, in alternating pairs, *unchecked*. Before is 5d985cc.

| | Capacity | Commits | First calls | Refusals, p99 | Unknown | Normal after | The generator's cores |
|---|---|---|---|---|---|---|---|
| Before | 1,291,000 | 639,000, 49% | 44% | 218 ms | 110,000 | 0.8 s | 14.0 |
| After | 1,477,000 | 1,065,000, **72%** | 65% | 24 ms | 12,000 | 1.8 s | 9.6 |
| Before | 1,447,000 | 695,000, 48% | 42% | 162 ms | 240,000 | 3.6 s | 14.4 |
| After | 1,480,000 | 973,000, **65%** | 59% | 24 ms | 30,000 | 1.2 s | 9.3 |
| Before | 1,450,000 | 937,000, 64% | 57% | 794 ms | 433,000 | 1.0 s | 13.4 |
| After | 1,457,000 | 685,000, **47%** | 42% | 15 ms | 18,000 | **3.3 s** | 8.8 |

Refusals are now prompt. **The 90% is still missed**, and the gain in commits is not shown: the third pair went the other way. In that run
execution often waited for upkeep, which suggests a slow spell of the disk, but the reserve also held back at times in all three, and we did not separate the two.

Capacity is the best three seconds of a climb. A plain load held at that rate for 20 s got 83% of it before, 65% midway on a busy host, and 88% after.
About 8% of what the storm gets in are duplicates, which don't count. So 90% is out of reach until the lasting rate comes much nearer to the best, and that needs the log to cross to a site of two only once.
