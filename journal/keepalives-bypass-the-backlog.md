# Keepalives and votes bypass the replication backlog, on a connection of their own

**Status: partly superseded.** The cut of admission from 3 MiB to 16 KiB was replaced by
[admission control by queueing delay](admission-control-by-queueing-delay.md). A gateway does now
[resend a batch within a view](checks/fault-test-failures-traced.md#a-thawed-follower), when it has a new connection.

On a slow link, heartbeats queued behind a backlog of entries, so each primary in turn lost its quorum and nothing committed.
Urgent messages now have their own connection, and gateways no longer resend batches on a timer.

**An older word on this page:** a *pulse* means a keepalive.

---

**How it showed.** The small `amnesia` scenario, on two overloaded cores, went through a new view
every half second after its outage and committed nothing. `scenarios/thin-links.toml` then gave the
same without any shortage of CPU: 1,500 transfers a second on 8 Mbit/s links, about a quarter full,
and an outage of 8 s. Nothing committed in the 29 s for which the load went on. At 20 Mbit/s and
2,000 a second it recovered, after five view changes.

**Why.** The clients' backlog becomes a megabyte of entries, which takes seconds to cross. Heartbeats
queued behind it, so the primary lost touch and stepped down. Its successor sent the same entries
again, behind the first, and every replica forwarded its unanswered batches again, and again each
800 ms. The simulator could not see it, since its protocol links have delay but no bandwidth.

**What we did.**

1. A third connection carries polls, votes and beacons. When a follower's answers are late, the
   primary also sends it *pulses* there, which show that the two are alive, and acknowledge no entry. They
   stand in for the stream for 10 s at most. A healthy cluster sends none.
2. A replica no longer resends a late batch within a view. It takes lateness to mean a full link,
   and cuts what it admits from 3 MiB to 16 KiB, growing again with prompt answers.

| With pulses, and | Longest gap after the outage |
|---|---|
| resends, and a window on forwarding in place of refusals | no end: each batch was sent just before it was given up |
| resends, and admission cut on a time-out | 5.3 and 6.7 s |
| the same, resending only the oldest batch | 2.8 s, and over 15 s |
| resends, and admission cut after any outage too | 3.1 s; but on good links it would refuse what could have waited |
| **no resends, and admission cut on a time-out** | 0.6, 1.5, 2.1 and 3.7 s, with one view change each |

**The price.** A batch that is lost with a connection, while the primary stays, now waits 2 s for its
client's retry, not 0.8 s for ours. Part of a backlog that a thin link can't carry in time is refused.

## Two candidates at the thaw

Later runs were of two kinds. With one election, commits resumed at once. With two or three, 13 to 50 ms apart, they took
up to 7.9 s: the last view's opening entry queued behind the backlog that the first primary had sent. Pre-votes bind nobody,
so two voters that stand at once both win theirs. Making a voter withhold its pre-vote from a rival could split them, so that
nobody wins; it was not built. Instead a candidate that has just been polled by a voter in a lower slot, whose log is no worse,
waits up to two heartbeats (`two-candidates`).

In six alternating pairs of runs, the longest gap beyond the 8 s outage was 5.9, 6.3, 0.3, 0.3, 0.4 and 6.3 s before, and 0.1, 0.3,
0.4, 0.3, 0.3 and 0.3 s after. That is few runs. A second election from any other cause would be as slow as ever. One short run of
`failover` had a longest gap of 72 ms.

The change moved the simulator's schedules, and one seed then showed an older fault: a dead primary's straggling frames kept its
followers in touch, they told its successor that the slot was taken, and that one exited. A follower now says so only while
the primary's clock is seen to advance (`straggling-heartbeats`).
