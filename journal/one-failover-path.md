# The client has one failover path: the spare connection becomes the active one

**Status: partly superseded.** [Hedging](hedge-and-follow-the-winner.md) now decides when the spare takes over.

The client had several overlapping ways to change replicas, and with two faulty replicas it could stall for ten seconds. Now there
is one way: an idle connection, the *spare*, becomes the active connection, the *link*.

**Older words on this page,** and what they mean:

- to *shun* a replica, or hold a *grudge*: to eject it for a time
- the *turnstile*: the limiter on starting writers

The essay is now the package comment of `client/internal/balancer`.

---

**The problem.** A reading of the client said that if its replica hung and its spare was bad too, it would try no third for ten seconds.
`TestAClientGetsAroundAWholeSite` pairs six faults on a simulated clock, and showed 10.6 to 11.2 s for a busy client in three of the pairs.
A probe that the spare didn't answer was taken to mean that the whole cluster was slow, and nothing ever questioned the spare.

The cause was the shape of the code. [Fast failover](fast-client-failover.md) had been added beside the older way to move, so there were three connections
(the link, the spare and a retired link), two goroutines that dialled, and three places that moved. Each switched parts of the others off.

## What changed

We could have put a time limit on that one inference. That was not built; `4daad82` does this instead, and the essay is in `client/steer.go`.

- There is one way to move: the spare becomes the link. A client with no spare gets one first. A retired link is just the spare.
- One goroutine finds spares, and one function decides. A spare is judged as the link is, and replaced if it fails.
- There is one probe, for whichever verb is overdue. It counts if it took less time than the link had waited already. The old limit was the
  usual latency, which losing a site can itself exceed.
- No client leaves a stalled replica without a probe. Quiet ones used to move their batches every 0.6 s while the cluster was slow.

**It is no shorter.** Those files had 1,431 lines of code and have about 1,450, with 57 named constants for 63. The backlog, the dial queues and the turnstile
stay as they were: each answers [a collapse that we measured](client-backpressure-and-catch-up-throttle.md), and we did not try taking them out.

Two more faults turned up. A crowd queued for 1.5 s at a frozen neighbour, because a queue that had only just formed counted as moving (`fb8abd4`).
And our first version tried shunned replicas in the order in which their shunning ended, so a client circled among the faulty ones
while the healthy ones were still ejected for longer. It now goes by when each failed.

## Figures

Old and new in turn, with shortened phases, on 22 cores of a busy machine. Every run but the last crowd's was checked, and passed. **One pair
of runs, or two, shows no large change, and can't show a small one.** Times are in ms.

| | Old | New |
|---|---|---|
| `lose-site`, longest gap: followers' site frozen / cut off / primary's site frozen | 337 / 1,041 / 515 | 212 / 258 / 504 |
| `failover`, longest gap | 76 | 81 |
| `failover-freeze`, longest gap | 478 | 480 |
| `rolling-restart`, longest gap | 24 | 22 |
| `rebuild`, the west's worst second | 39 and 15 | 58¹ and 14 |
| `hostile/crowd` on 8 cores: calls refused or unknown | 112,000 | 96,000 |
| `hostile/crowd`, p99 when steady / frozen / killed | 46 / 2,130 / 2,163 | **89 / 2,228 / 3,260** |
| Again, *unchecked*, with the collector's factor at eight | 56 / 2,327 / 2,294 | 47 / 1,933 / 1,761 |

¹ All three sites had one gap of 54 ms.

The worse crowd run also had [a change to the collector](client-memory-quota.md), which we then found to run up to twice as often with so many connections. We take
that for the cause, but did not separate it from noise.

**Quiet clients**, three calls a second each. With 3,200 on a local cluster whose site was frozen, the slowest call took 2.3 s before, and 1.2 to 1.3 after.
In `lose-site` with 4,000 connections, the slowest took 0.7 s when either site was frozen. **When their site was cut off it took 1.9 s**, though
the gap was 0.8: such a replica answers pings, and says that it is ready for most of a second.

With 8,000 connections, four in ten of the site's calls waited for the thaw, with either client. We blamed the link emulator's serial accepting, and
changing that did nothing. It evidently runs out of files: a scenario with a partition sends every connection through it, at two files each, and a frozen replica closes none.
Without that step, the slowest of the same 8,000 took 0.97 s.

## Left

- For a quiet client, a hung replica whose neighbour refuses now costs 0.9 s, where it cost 0.6.
- A thawed follower says that it is ready before its connection to the primary is back, and the first calls that return to it can wait 2 s. [Since mended](checks/fault-test-failures-traced.md#a-thawed-follower).
