# The primary batches by pacing its proposals, in proportion to the entries in flight

**Status: current.**

Larger entries cost less processor time, but waiting to fill them adds latency. We compared four policies. The primary now waits
between entries for a time that is proportional to the number of uncommitted entries, so a lone request never waits.

**Older words on this page,** and what they mean:

- to *cut* an entry: to propose it
- a client's *lanes*: its limit on requests in flight

## The problem

Every entry costs four sends, five syncs, four acknowledgements and an execution job, whatever its
size. But every moment that a request waits for others to join it is latency. One policy has to serve a lone client
and a million transfers a second, with nothing to tune.

## Options

All four are in `db3a498`, behind `[protocol] batching`.

- **eager**: an entry whenever anything is queued.
- **depth**: at most two entries uncommitted, and whatever has gathered goes when one commits.
- **disk**: an entry whenever the primary's own last write has finished. This was the baseline.
- **spaced**: the gap between entries is 150 µs for each entry that is uncommitted. Followers space
  what they forward in the same way, at 20 µs.

One 10 s run of each, on the tree of `32b1e5e`, on a 32-core virtual machine that ran nothing else.
Latency is p50 / p99 in ms, for clients in the primary's site; cores are the busiest replica's.

| Policy | 300/s, `harborline` links | 120,000/s, `harborline` | Cores | 700,000/s, loopback |
|---|---|---|---|---|
| eager | 3.39 / 4.3 | 6.27 / 21.2 | 2.97 | 41.5 / 272 |
| depth | 3.47 / 5.6 | 7.26 / 12.4 | 2.34 | 14.8 / 121 |
| disk | 3.31 / 4.3 | 6.21 / 15.0 | 2.59 | 18.8 / 177 |
| **spaced** | 3.39 / 4.4 | 5.54 / 11.1 | 2.67 | 11.9 / 119 |

The machine's host was busy during the 120,000/s column. Repeated when it was calmer, disk gave
4.83 / 9.0 at 3.10 cores, and spaced 4.90 / 8.5 at 2.82. So those two are close, and single runs
can't separate them by latency alone.

We later ran `steady` at its full 60 s, checked, once each, at `db3a498` on 22 cores and a disk that other work also used:

| | eager | depth | disk | spaced |
|---|---|---|---|---|
| p50 / p99 | 3.97 / 13.0 | 23.0 / 36.6 | 4.02 / 9.9 | 3.87 / 12.0 |
| Cores | 3.33 | 2.46 | 2.82 | 3.36 |

That confirms only that depth can be far worse (we did not find out why it was). The p99s are those of pauses that have
[since been removed](page-faults-and-deletion-off-the-commit-path.md), and here disk was the cheaper of the two that are close.

## Why spaced

It was best or level in every column of the first table. It also has the best argument: the gap settles at the geometric
mean of the step and the round trip, so it is a small part of the latency on any network, and a lone
request never waits. The depth policy is the cheapest, but makes a request wait for a good part of a round trip,
and that shows even at 300/s. The disk policy ties the number of entries to how fast the disk is, so a faster
disk costs more CPU.

## Wrong guesses

- We expected eager to have the best p50 and merely cost CPU. It lost on both. Five replicas share
  one disk here, and more, smaller writes only queue at it. With a disk each it may fare better.
- We expected the spacing to matter for CPU. Widening it from 100 to 250 µs cut entries from 1,690 to
  1,160 a second, and the primary's CPU by about 5%. Most of the rest is per client message, of which
  a replica handles some 8,000 a second.

## Messages that can ride on others

Counting showed that the primary read 10,300 forwarded batches a second, against 1,500 entries, and that each read
round cost eight messages of its own. Since 36ae2ec a follower forwards whenever it is sending an acknowledgement
anyway, and otherwise at a step of 80 µs. A round waits for the next entry if three are uncommitted. Forwards fell
by a third, and the primary's CPU from 2.44 to 2.31 cores. In the primary's site p50 rose from 4.90 to 5.02 ms and p99
stayed at 7.4 to 7.5, in one short run each. Halving the step between entries as well gave 4.86 ms and 2.39 cores, which
is the same trade the other way, so we left that.

A client keeps about eight requests under way. With four, the primary used 2.22 cores against 2.44 to 2.47, but p50 in its
site rose by 0.25 ms, and p99 for all clients by 1.7 (two short runs each). Latency is the main job, so it stays at eight.

Eight to a round trip made a client in the far site wait three times as long as a near one, and that site sets p99 for all clients.
A link now has a lane for each 0.6 ms of its quickest answer, and at least eight. In three alternating pairs the far site went
from 18.05 / 20.9, 18.18 / 21.4 and 18.30 / 21.5 to 17.54 / 19.8, 17.79 / 20.7 and 17.54 / 20.1. The extra messages go to that site's own replica.

## Where a commit's time goes

At 120,000/s, p50, from timers inside the primary (not committed): 2.0 ms round trip; 0.5 ms for the
follower's write, which takes 0.16 ms when five replicas aren't sharing the disk; 0.8 ms waiting for
its previous write and in the kernel, the emulator and the scheduler; 0.3 ms of spacing; 0.2 ms to
execute; and about 1 ms between the intended send time and the replica, and back. With the data
directories in memory the total fell from 5.1 to 4.1 ms.
