# A busy client keeps a spare connection, and fails over when a probe shows that it will help

**Status: partly superseded.** The client [now hedges](hedge-and-follow-the-winner.md). The ways to change replicas [became one](one-failover-path.md). The guard against late copies was
replaced by [the horizon](horizon-stops-late-duplicates.md), and the allowance of 16 KiB by
[admission control](admission-control-by-queueing-delay.md).

When a replica froze or died, its clients waited up to 0.6 s before they went elsewhere. A busy client now keeps a second, idle
connection, the *spare*. It switches when its replica is late and a ping or an empty write, the *probe*, is answered promptly
through the spare. The *link* is the active connection.

**An older word on this page:** a *doubtful* batch means one that is in doubt, because it may have committed.

---

**The problem.** Every `rebuild` missed "no second's p99 above twice steady's". The killed follower's clients waited 120 to
155 ms for the kernel to close its sockets. A machine that freezes or is cut off closes nothing, and cost its clients
0.3 or 0.6 s. They could have gone elsewhere at once, since an id commits once. What was lacking was a way to know, in a few
milliseconds, that elsewhere would be better.

## Options

Only the last was built. The others were ruled out by argument.

| Option | Why not |
|---|---|
| Shorter timeouts | A dial takes three or four round trips, which is 40 ms from the south. And false alarms that dial are how [a crowd collapsed](packed-batches-on-upgraded-connections.md). |
| Hedge each late batch on a second connection | When the primary is slow every batch is late, so the load doubles when it can least be borne. A batch would also be in two places at once, and "refused" would need both to agree. |
| A heartbeat from the replica | Each few milliseconds, on 8,000 connections; and a replica that is cut off from its peers goes on sending them. |
| **An idle spare connection, and a move only on evidence that it will help** | Chosen (`cc1d9d9`). |

There are two kinds of evidence. The replica leaves a ping unanswered, and the spare does not. Or writes are overdue, and a
*empty write* through the spare, which goes the whole way through the log, comes back promptly. The limits are a mean plus
four deviations of what the client has measured, and at least 6 ms more than the mean. That is the one constant, and we tried no other.

A move closes the old link and sends its batches again, as doubtful, just as when a connection breaks. So a batch is still in one
place at a time, and the rules for "refused" did not change. What is sent again comes out of the budget for retries. Only a client
with some 30 answers a second gets a spare, so the 40,000 of `many-connections` have none, and still take 0.3 s to leave a frozen replica.

## Figures

`lose-follower`: the worst second's p99 in the victim's site, in ms, on 22 cores of a machine that had other work.

| | Steady p99 | Frozen | Cut off | Killed |
|---|---|---|---|---|
| `1bb14bc`, *unchecked* | 12.4 | 334 | 627 | 98 |
| Just before `cc1d9d9` | 14.2 | 10.9 | **49.9**¹ | 10.8 |
| Likewise, *unchecked* | 34.8¹ | 11.5 | 18.9 | 12.7 |
| After `20be0a4` | 8.8 | 13.4 | **19.3** | 12.2 |

¹ Every site had a bad second then.

Clients left a silent replica 13 to 14 ms after its last answer, and one that was cut off after 25 to 27. With the south's only
replica frozen or killed, its clients' worst second was 37 to 39 ms, against a steady p99 of 21 to 23. In one more kill it was 59, with a bad second in every site.

In a whole run of `overload`, *unchecked*, such moves sent 47,000 operations again, of 36.6 million. With phases cut short, the
longest gaps were 83 to 93 ms in `failover`, 442 to 476 in its other three forms, and 23 and 44 in two runs of `rolling-restart`.

`rebuild` still missed its worst second in both of two runs (520 and 39 ms), but in every site at once.

## What it turned up

**A transfer could run twice, with no retry by its caller.** A frozen replica keeps the abandoned request in its socket. If it
woke after the id had expired, it passed that on. This was so before the spare, and the simulator's script `late-copy` shows it.
A forward now says how far its sender had executed, and the primary refuses one from before its oldest position (`4271ef4`). An
independent review found a hole in that, with retention by age (`8850c78`). A copy that the *network* holds for as long still runs as a new operation.

**An idle replica called itself overloaded.** After a freeze its first forwards go down with a closed connection. They looked like
a thin link, so it admitted 16 KiB, which they themselves filled. It refused 29,870 writes in the first run above, and 13,561 and
14,506 in two others. Late batches no longer count against that allowance (`56a10a1`).

**`thin-links` got worse, and better.** With one election after its outage, writes resume in 0.4 to 1.0 s, where they took 1.4 to 1.8.
But in some runs a second candidate deposes the first within 50 ms, and its opening entry is then behind the clients' backlog.
That took 4.0 s in one run of five before, and 2.1 to 7.9 s in eight of fourteen since. We first blamed clients that moved their backlog
from replica to replica. They now stay while the probe is as slow (`20be0a4`), which did not cure it. Nor did more patience
with a retired link, which we took out again.

## The slow follower

The published miss, 10.5 ms stopped against 17.4 and 14.0, was in the *east*, which is not the slow follower's site, and came
from phases of a few seconds. It did not recur. `slow-follower` now judges each site, and at full length, checked, with the code of `cc1d9d9`:

| p99, ms | Stopped | Slow disk | Slow link |
|---|---|---|---|
| east | 7.2 | 6.1 | 7.4 |
| west | 9.9 | 8.8 | 10.0 |
| south | 20.7 | 20.2 | 21.0 |

A shorter run at `1bb14bc` met it too, so we take the miss for noise. Clients stay on a follower with a slow disk, and their writes
don't wait for it. They leave one with a slow link, but the scenario allows two seconds for that, in which the west's p99 is 80 ms.

Reads do wait for the disk. With it stalled, their p99 in the west was 528 ms over five seconds, and 227 once balances had a probe too
(`1494a27`). With it a hundred times slower, it is **1.0 to 1.4 s, and that is open**: a replica that answers reads late but steadily is never left.
([Since mended](checks/fault-test-failures-traced.md#reads-on-a-slow-disk).)

How the client moves was later [made into one mechanism](one-failover-path.md).
