# Delay is not skew: the primary asks the clocks after a post arrives

**Status: current.** It amends [the dating of entries](date-entries-by-a-quorum-of-clocks.md).

## The problem

A reading of a peer's clock does not say how long it was on its way. Three bugs came from guessing that.

| Bug | The guess |
|---|---|
| [Receipts were dated early](bugs/clock-stalled-primary-dates-entries-early.md), by up to 254 ms | A late reading was taken for a slow clock. |
| [A suspended primary posted an expired hold](bugs/core-suspended-primary-posts-an-expired-hold.md) | A reading that had just been read was taken for new. |
| [A paused primary refused sound posts](bugs/core-paused-primary-with-one-fast-clock-refuses-posts.md) | A backlog of readings was taken for a suspension. |

The test of the first bug passed by luck. A sweep of the moment at which the processors slow down failed at 16 of 480 moments at 862f73da.

## Dating

Each beacon's round trip bounds a peer's clock from above. The primary's own clock now dates an entry as far as f+1 of those bounds allow.

| Option | Result |
|---|---|
| Hold the clock to 0.1 s after the lower bounds, as before | With readings that all wait 250 ms, every run dates entries 151 ms early. |
| Allow any clock as far as the upper bounds | Right clocks give right dates. But a primary that is a day ahead then always leads by the outward delay. |
| **The same, unless the clock is over 0.1 s past those bounds** | All 480 moments pass. A clock that is plainly fast leads by 0.1 s, as before. Only one that is fast by less than the outward delay plus 0.1 s leads by more. |
| Go by the primary's holdover clock (not built) | It was right before the delay began, so it would cover a slow processor. It does not cover a link that was always long. |

A wrong guess: a coarser sweep, with a tighter limit, would be a cheap test. At every eleventh millisecond, only 2 of 44 moments were off at all.
So `TestAPrimaryWhoseReadingsAllWaitDatesEntriesCorrectly` brings about the cause itself, and all ten of its runs fail without the fix, in 0.6 s.

## Posts

**A post is judged only by readings that were requested after it arrived.** The primary begins a round of a quorum read when a batch with posts arrives, and sets the batch aside.
A peer's clock counts once the peer has answered that round, or has echoed a later `Prepare`. The echo is how members count that do not vote.
If a quorum's answers leave no doubt, the batch is queued. Otherwise it waits for every member that is in touch, for at most 0.3 s. No message has changed, so replicas of 862f73da answer too.

The gateway puts writes with posts in batches of their own, so no other write waits. Admission control does not count their extra round trip as a queue.

| Option | Result |
|---|---|
| Infer a suspension from the peers' monotonic clocks, as before | Deleted. [No such rule can work](bugs/core-suspended-primary-posts-an-expired-hold.md). |
| The gateway judges by the answers to its own read, and forwards that bound (not built) | Nothing waits at the primary. But a gateway that reaches only the primary has no answers, and a gateway of 862f73da sends no bound. |
| Ask by `Keepalive`, which non-voters answer at once (not built) | A keepalive also resets the election timer, so posts would keep a stuck primary in place. |
| Only the echoes of `Prepare` (not built) | They wait for a sync, and behind the entries on a thin link. |
| **The primary asks** | Below. |

These are latencies in virtual time, with no disk. The gateway is 42 ms from the others, which are 4 ms apart (`TestAPostWaitsOnlyForItsWitnessAndNoOtherWriteWaitsWithIt`).

| | A transfer, alone or beside a post | A post |
|---|---|---|
| Before: the gateway reads | 46 ms | 88 ms |
| Version 6: the gateway still reads, since the primary may be of 862f73da | 46 ms | 92 ms |
| Version 7 | 46 ms | 50 ms |

Five real replicas were upgraded from 862f73da one at a time, with one rollback and primaries of both builds, and then finalised. Of 273,245 writes, 88,075 of them posts, none was refused or lost (one run).

Two costs remain. A gateway of 862f73da mixes posts with other writes, which then share the wait. And a member that is heard but cannot hear the primary no longer helps to outvote a fast clock.

## From version 7: the gateway asks

The rule needs f+1 readings from after the post reached *the cluster*. It does not matter who asks, so the question now leaves with the write. The model is `spec/posts.m`.

1. The gateway shows the batch's *mark*, its process and serial number, to the primary and to just enough *witnesses* to make f+1. It prefers a neighbour of the primary or of itself.
2. A witness repeats the mark to the primary. Each such message has a reading. Under load the gateway's waits for a frame that leaves anyway, and [the witness's does not](the-hops-of-a-commit.md#posts).
3. The primary counts its own clock, and every member that has shown that mark or a later one. It asks the members itself at once if there is no mark or their answers leave a doubt, and otherwise at its next tick.

In the simulator's reference deployment, a post at the near or the far site now takes under 0.25 ms longer than another write, where it took the primary's round trip of 2 ms. In the table's cluster, which has no neighbours, it takes 48 ms.
A gateway at the primary's site still waits for a round trip to the next site, unless f+1 members share that site. Both of that site's machines may have been suspended, so no rule that asks first can do better.

With `day`'s payments, resolved after 2 s, p50 in the primary's, the near and the far site was 12.4, 15.7 and 22.3 ms at 0b742ac9, and 8.1, 7.0 and 17.9 at 0ae016fd. A second pair gave 11.3, 14.7, 21.8 and 8.2, 6.9, 18.3.
Those runs had 7 s, unchecked, in memory on 18 cores of a busy machine, and the later build also has a faster executor. **The primary's site is now slower than the near one.**

| Option | Why not |
|---|---|
| Show the mark to every member | Six more messages for each batch, to save a tick when a witness has just failed. |
| A follower refuses an entry that its own clock shows to be dated too early (not built) | It would be the last witness, and save the primary's site its round trip. But an entry that was merely 0.1 s on its way could then only be withdrawn by a view change. |

To put the question in the post's own `Prepare` would save that too, but needs more than a reading. An entry that is in one log can be committed by a later primary, whatever the answers were.
So each vote would have to store "in time by my clock", execution would have to await f+1 such votes, and a view change would have to settle an entry whose votes it cannot all see. That is a change of the protocol, for the model checker first.

## Why the primary's site keeps its round trip

We looked for such a protocol, and found only ones that move the wait or narrow the promise. This is an argument, and nothing was built.

Say that the entry leaves at once, and that each follower stores it only while its own clock is short of the deadline. The primary and its neighbour store it, and a view change then hears those two and a third replica that lacks it.
Either a silent replica stored it in time, and a client has the receipt, or both machines were suspended and the post was late. The three cannot tell which. They must wait for a fourth, and then two failures stop the cluster.

So an entry may count as stored only where f+1 readings are known. The primary's site learns the third reading after a round trip, and could store the entry then, in time for its own clients.
But the near site commits on a report from the primary's site. That report would leave 2 ms later, for this entry and for all behind it. **Every write of the near site would pay what only posts pay now.**
