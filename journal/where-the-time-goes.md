# Where the time goes in the main job

**Status: current.**

[Each hop of a commit](the-hops-of-a-commit.md#each-hop) has the latest table for one machine.

## The question for separate machines

On one machine the slowest 1% of the writes spend 20 to 27 ms in a sync, on a disk that five replicas share, and the threads wait for a processor as long as they run.
The target's 20 GB and 40,000 sessions do not fit there at all. So: **with a disk and processors for each replica, at the largest size that fits, which phase makes the tail, and what bounds the time until the vote?**
That needs five machines for the replicas and one in each site for its clients.

## At 0b742ac9, before the speed work

**The machines.** Five replicas on virtual machines of eight cores, in sites of 2, 2 and 1, and a generator in each site. Round trips were 2 and 12 ms, and each machine could send 1 Gbit/s to another site.
The network is tunnelled in user space, which took about one core on each machine. Their hosts stole 0.2 to 2.7 cores, and processors can differ by a factor of two. So read the proportions, and not the milliseconds.

**The size.** The disks had 24 GB free, so the copy was 14.3 GB, and not the target's 20. The load was the reference's: 120,000 transfers a second, half with random ids, on ten million accounts with a Zipf law.
The disks had no room for kept receipts, so no history expired, and nothing was thinned. A follower in the second site was wiped, and its link held to 1 Gbit/s. Each column is one run, unchecked.
The run with 40,000 connections had a million busy accounts.

| | The limit | 40 connections | 40,000 connections |
|---|---|---|---|
| **From the blank start to the vote** | 115 s: 14.3 GB at 1 Gbit/s | **132 s** | Not done after 160 s: 92% |
| Of that: finding the view / the copy / install and seat | | 0.04 / 131.9 / 0.11 s | 0.19 s / unfinished |
| **A write in the primary's site, steady:** p50 / p99, ms | 3: one round trip of 2 ms, a sync of 0.5, and the client's own trip | **19 / 52** | **152 / 2,660** in the median second |
| The same in the rebuild | 3 | **24 / 84** | **92 / 1,860** in the median second |
| Failed writes | 0 | 0 | 240 |
| *When the third / the last replica had reached each phase, in ms from the primary's append: p50 (p99)* | | | |
| Steady: received | 1 / 6 | 2.1 (6.2) / 7.6 (16) | 3.3 (9.5) / 8.7 (45) |
| … on disk | 1.5 / 6.5 | 3.1 (8.1) / 9.1 (25) | 4.6 (11) / 11 (58) |
| … known to be committed | 2.5 / 7.5 | 4.8 (12) / 12 (22) | 8.1 (20) / 14 (51) |
| … executed | 2.5 / 7.5 | 5.4 (13) / 13 (27) | 9.3 (21) / 15 (72) |
| Rebuild: received | 1 / 6 | 4.6 (13) / 8.8 (37) | 7.0 (15) / 10 (88) |
| … on disk | 1.5 / 6.5 | 6.6 (20) / 9.5 (53) | 8.9 (17) / 12 (99) |
| … known to be committed | 2.5 / 7.5 | 9.7 (34) / 13 (46) | 16 (36) / 19 (96) |
| … executed | 2.5 / 7.5 | 11 (36) / 14 (61) | 17 (38) / 20 (112) |
| *What a voter did in the rebuild, in seconds a second* | | | |
| Computing, in user code | 0.02: 200 ns a transfer | 1.0 to 1.3 | 1.7 to 2.5 |
| In the kernel, mostly sending and waking threads | | 0.6 to 0.7 | 0.8 to 1.0 |
| Ready, but waiting for a processor | 0 | 0.4 to 1.5 | 1.1 to 2.8 |
| Its disk was busy | | 0.24 to 0.36 | 0.21 to 0.28 |
| Its machine's idle cores, of eight | | 2.4 to 4.9 | 2.5 to 3.9 |
| *The rebuilder:* computing / kernel / disk busy / MB/s received | 125 MB/s | 1.0 / 0.4 / 0.22 / 106 | 1.0 / 0.5 / 0.18 / 80 |

With five machines, "half" is the third, and both "90%" and "the last" are the fifth. Phases come from the tracer, for one entry in 37. Each follower's clock was aligned so that its fastest entries took the link's delay.
The other rows come from `/proc`, read once a second.

**Why the last were last.**

- *In a commit,* the last is the far replica, 69 to 94% of the time with 40 connections. That is distance, and no commit waits for it.
- *The wipe removes the choice of voter.* With both near followers, a commit takes the faster. With one, each of its stalls is on the path: the third copy's p99 goes from 8 to 20 ms. That follower's syncs had a p99 of 21 ms, against 2 on the least disturbed machine.
  It lost 2.7 cores to its host, and it also supplied 19% of the copy.
- *The slowest writes waited for execution.* The replicas logged searches for retries of up to 0.8 s. Those hold up every later payment.
- *With 40,000 connections, the cluster was not the tail.* Its entries were executed within 38 ms at p99, while clients waited for seconds. The generators were 0.4 s late at p99, and their threads waited for a processor for 5 to 17 s a second.
  So this column shows mostly that eight tunnelled cores cannot drive 16,000 connections. It does show that those connections double a voter's processor time, and slow the copy by a quarter.

**On one machine,** with 18 cores, one disk and 2 GB, the same code took 22 s against a limit of 20.5. The tracer split the writes of the primary's site in the rebuild like this, in ms beyond the links' delay:

| | Client | To the entry | Out and back | Sync | Execute and confirm | Reply |
|---|---|---|---|---|---|---|
| Fastest 90% | 1.4 | 1.5 | 1.7 | 1.3 | 1.0 | 0.7 |
| Slowest 1% | 6.6 | 4.0 | 2.2 | 26.9 | 5.5 | 2.2 |

**What follows.** The time until the vote is within 15% of its limit, and the link binds it. Latency is six to eight times its limit, and no single stage holds that: every hop costs about half a millisecond of waking up, and threads wait for a processor about as long as they run.
So the machines need less to do for each entry, and background work must yield. The tail needs a disk and an executor that never make a new payment wait. The connections must leave the voters.

## The second question for separate machines

The new executor, the hedged searches, bundled frames and the background scheduler have landed, and so have fronts. On one machine, real grpc-go clients fill the processors before fronts can be judged.
So: **at the same size, where does the time go now? Do 40,000 grpc-go sessions notice a wipe, when generators, fronts and replicas share no cores? And how long do they take to leave a front that falls silent?**
That needs the same eight machines, two more for generators, and five for fronts.

## At 7f0d46f1, after the first speed work

**These machines were far more disturbed, so no latency below can be compared with the first table.** Their hosts stole up to 5.4 of a replica's eight cores, and the least round trip was 3 ms.
The method is the same. Each column is one run, unchecked. In the second, five generators ran real grpc-go, and each session had a connection to two of ten fronts, which had two threads each, on five machines.

| | The limit | 40 connections | 40,000 sessions through fronts |
|---|---|---|---|
| **From the blank start to the vote** | 118 s: 14.75 GB at 1 Gbit/s | Stopped at 51% after 210 s; see below | **146 s** |
| Of that: finding the view / the copy / install and seat | | | 0.2 / 145.6 / 0.06 s |
| **A write in the primary's site, steady:** p50 / p99 of the median second, ms | 4 | **25 / 59** | not measured |
| The same in the rebuild | 4 | **23 / 52** | **51 / 153** and **56 / 167** |
| Failed writes | 0 | 0 | **1.38 million of 25.8** |
| *When the third / the last replica had reached each phase in the rebuild, in ms: p50 (p99)* | | | |
| Received | 1.5 / 6 | 5.4 (12) / 9.5 (23) | 8.7 (25) / 16 (69) |
| On disk | 2 / 6.5 | 6.4 (17) / 10 (34) | 12 (42) / 34 (135) |
| Known to be committed | 3.5 / 8 | 9.9 (28) / 15 (36) | 25 (63) / 32 (89) |
| Executed | 3.5 / 8 | 11 (31) / 15 (41) | 26 (72) / 40 (173) |
| *What a voter did in the rebuild, in seconds a second* | | | |
| Computing, in user code | 0.02 | 0.8 to 1.2 | 0.8 to 1.3 |
| In the kernel | | 0.4 to 0.6 | 0.4 to 0.7 |
| Ready, but waiting for a processor | 0 | 0.2 to 0.8 | 0.1 to 2.1 |
| Its disk was busy | | 0.24 to 0.32 | 0.17 to 0.59 |
| Cores that its host stole | 0 | 0.8 to 2.6 | 0.3 to 5.4 |
| *A front's machine:* computing and kernel / stolen | | | 1.3 to 2.1 / 0.9 to 2.7 |
| *The rebuilder:* computing / kernel / stolen / MB/s received | 125 MB/s | 0.3 / 0.4 / 4.2 / 28 | 1.0 / 0.4 / 0.9 / 99 |

**What can be compared is processor time.** With 40 connections, the steady primary took 1.3 cores, against 2.3 before. With 40,000 sessions it took 1.6, against 3.4. The processors may differ too.

**Why the last were last.**

- *A slower machine.* In the second run, the primary's neighbour lost 5.4 cores, and its median sync took 17 ms. With one replica wiped, that replica or the far one had to complete every quorum.
- *The first rebuild ran at a quarter of its link's speed.* The rebuilder's host stole 4.2 of its cores, and its rate control allowed only 25 MB/s, although the machine was not full. On a fresh machine the same build copied 110 MB/s.
  Probably the control takes the rebuilder's own pauses for a queue on the link. That was not traced, and 0b742ac9 was not tried on such a machine.
- *Through fronts, 5% of the writes reached their deadline of 10 s,* while entries were executed within 0.2 s. That began within seconds of the load's start, mostly in the two sites whose fronts lost the most to their hosts.
  Only 5,943 writes were reported as refused, but the channels' retry policy hides refusals. The generators were 0.07 to 1.1 s late at p99. **The cause was not traced.** A front that queues silently on starved threads would fit, and so would the channels' retries. One far front also changed its replica again and again.

So the questions about fronts stay open. No voter was wiped while sessions were connected, and no front was cut off, because the steady state gave nothing to compare with.
The next step needs no more machines: starve one front's threads in the lab, with stock clients.

**While the history was filled,** without delays or caps and with half of the ids random, 1.2 million transfers a second were offered. The cluster committed 1.12 million, and refused the rest, in spells of several seconds.

## The third question for separate machines

A saturated front now refuses and sends its connections away, and stock clients leave one that hangs. Real grpc-go clients still fill one machine at a fraction of the load. So three questions remain:

1. **Does the steady gap between 40,000 sessions and 40 connections close, when generators, fronts and replicas share no cores?**
2. **How long does grpc-go take to leave a front whose machine falls silent?**
3. **Do sessions scale with the number of fronts, and what do more fronts cost the replicas?**

That needs five machines for the replicas, ten for generators, and ten small ones for fronts. History plays no part, so the runs are short.

## At 1ce41ac8, with real grpc-go through fronts

The replicas and generators had eight cores each. Each of ten machines of four cores ran two fronts of one thread, and its tunnel took one more core. Round trips were 2 and 12 ms.
**The hosts again stole up to 60% of a machine,** and tunnels dropped packets. All runs are unchecked, at 120,000 transfers a second unless a row says otherwise.

**1. The steady gap does not close on such machines.** Three alternating pairs. A cell is the median second's p50 / p99 in ms, for the median generator of the primary's site.

| | 40 connections to replicas | 40,000 sessions through 20 fronts | Failed writes through fronts |
|---|---|---|---|
| First | 17 / 32 | 17 / 52 | 0 |
| Second | 21 / 38 | 32 / 223 | 0 |
| Third | 13 / 22 | 43 / 261 | 3,088 of 2.4 million, all in the other large site |

The median is the same if the fronts' hosts steal little, as in the first pair. A front took 50 µs a call on an undisturbed machine, and 75 on a disturbed one. The replicas took 1.1 to 1.6 cores either way.

**2. A silent front machine cost more than its silence.** One of the four in the primary's site was cut off for 14 s. Its two fronts were the only two of one session in 28, which the manual advises against, so p99 was the deadline of 10 s
throughout, and does not show when the other sessions had left. **But p99 stayed over a second for 30 s after the machine had returned,** and a later spell began by itself. 56,000 of 12 million writes failed.
The starved fronts had sent connections away, and grpc-go dialled the same front again at once. Two of them accepted 135,000 and 204,000 connections, where a sound one accepted 48,000, but refused only 8,000 and 18,000 calls.

**3. Fronts scale in proportion as far as the generators could show.** Each front had 16,000 connections and 2,000 writes a second.

| Sessions | Fronts | Cores of the busiest replica | Median p99 in the primary's site, ms | Failed writes |
|---|---|---|---|---|
| 80,000 | 10 | 1.1 | 108 | 0 |
| 160,000 | 20 | 1.2 | 51 | 3 of 1.2 million |
| 480,000, grpc-go | 60 | 1.2 | The generators were full, with 96,000 connections each, and sent 15 s late | Most |
| 480,000, the thin client | 60 | 1.3 | 424 | 1.3% there; more where a generator sent late |

So sixty fronts cost the replicas no more than twenty, and a front holds 16,000 connections in 0.45 GB. A million sessions, and 450,000 single reads a second, were not tried.

## The fourth question for separate machines

Single runs of a5bef346 had a p99 of 89 to 231 ms from 40,000 grpc-go sessions, against 25 to 49 ms on 42 connections, and a rebuild under payments took 1.4 times what its link needs.
On one machine of 32 cores, real grpc-go, ten fronts and five replicas take each other's processors, so their shares of the tail cannot be told apart. So:

1. **With no shared cores, how much of that tail is the generator's, the fronts' and the cluster's, steady and in a rebuild?**
2. **What holds a rebuild below its link's speed there?**

That needs five machines for the replicas, five for generators and five for the ten fronts.

## At 77cc9c97, before the work on full size

Replicas and generators had eight cores each, and each of five machines of six cores ran two fronts. The method is that of the first table, with 11 to 15 GB of history, all unchecked and one run each.
Each run's generators had a million busy accounts, beside ten million idle ones. These hosts mostly stole under a core. One generator lost up to 2.9, and is left out of the latencies.
A latency is for the three other generators of the two near sites, in ms.

| | The limit | 40 connections | 40,000 grpc-go sessions | The same, generators not collecting | 40,000 thin sessions | `day`'s payments, 40 connections |
|---|---|---|---|---|---|---|
| **Steady:** p50 | 3 | 7.4 to 8.0 | 11 to 16 | 12 to 17 | 11 to 13 | 8.6 to 9.6 |
| **p99** | | **12** | **70, 75, 238** | **27, 28, 33** | **17, 25, 26** | 16 to 19 |
| The generator's lateness at p99 | 0 | 0.3 to 0.5 | 9 to 74 | 2 to 5 | 0.8 to 1.1 | |
| **In a rebuild:** p99 | | | 75 and 146 in the west; **the east collapsed** | | | 25 to 31 |
| **From the blank start to the vote,** s | | | 131, against 102 for 12.7 GB | | | 141, against 118 for 14.8 GB |
| Of that: finding the view / the copy / the seat | | | 0.04 / 131.4 / 0.04 | | | 0.05 / 140.9 / 0.17 |
| *The third / the last replica, in ms from the append: p50 (p99)* | | Steady | In the rebuild | Steady | Steady | In the rebuild |
| Received | 1 / 6 | 1.4 (2.3) / 6.8 (8.9) | 2.4 (4.8) / 7.5 (11) | 1.5 (2.0) / 6.6 (8.9) | 1.5 (2.2) / 6.9 (9.6) | 2.9 (6.0) / 8.4 (16) |
| On disk | 1.5 / 6.5 | 1.8 (2.9) / 7.5 (10) | 3.0 (6.2) / 8.1 (12) | 1.8 (2.6) / 7.0 (10) | 1.8 (2.5) / 7.5 (11) | 3.5 (7.9) / 9.7 (22) |
| Executed | 2.5 / 7.5 | 3.2 (4.6) / 8.9 (13) | 4.6 (8.9) / 9.4 (15) | 3.1 (4.1) / 8.6 (12) | 3.0 (3.8) / 8.4 (12) | 6.3 (13) / 12 (23) |
| *A voter, in seconds a second:* computing | 0.02 | 0.8 to 1.0 | 0.9 to 1.3 | | 0.8 to 1.1 | 1.4 to 1.6 |
| In the kernel, mostly sending | | 0.5 | 0.4 to 0.7 | | 0.4 to 0.5 | 0.5 to 0.7 |
| Waiting for a processor | 0 | 0.2 to 0.3 | 0.1 to 0.6 | | 0.1 to 0.2 | 0.4 to 1.0 |
| Its disk was busy | | 0.2 to 0.3 | 0.2 to 0.3 | | 0.2 to 0.3 | 0.3 |
| *A generator:* computing and kernel / waiting for a processor | | 1.2 / 0.1 | 3.5 to 4.2 / 2.4 to 4.2 | 4.3 to 4.9 / 4.2 to 5.1 | 1.2 to 1.4 / 0.1 | |
| *A front:* the same | | | 0.5 to 0.6 / 0.1 | | 0.5 / 0.1 | |

**Why the last were last.**

- *In a commit,* the last is the far replica, 98% of the time or more. The cluster's part does not change with the number of sessions.
- *The spikes are the generator's collector.* They come every 7 s, with marks of 120 to 170 ms over the 370 MB that 4,000 channels keep alive. Real sessions share no heap. Without collections they vanish.
- *Fronts add 3 to 5 ms to the median, and 5 to 13 to p99,* which the thin sessions show. A front collects every 10 to 15 s, and no spike followed that.
- *The east collapsed 20 s into the rebuild, and did not recover in 100 s.* Hosts began to steal 2 to 3 of the 6 cores of both of its fronts' machines, and 5 to 15% of the packets were resent.
  Connections were made anew, both generators filled their cores and sent 10 s late, and 3 million writes ended unknown. The cluster executed entries within 9 ms throughout.
- *The rebuilder's link carried 97 to 103 MB/s of its 125,* with 5.6 of its cores idle and its disk a fifth busy. The rate control allowed 94 to 114 MB/s. The time is 1.2 to 1.3 times the limit, and the 163 s did not repeat.

## After the work on full size

[The crowd](the-tail-of-a-crowd.md#where-it-stands) ran again on separate machines, with a generator that hides its own collections, but without a trace of the phases.
[The rebuild of 2 TB](figures-at-full-size.md#the-rebuild-of-2-tb), [a transfer's bytes](where-the-bytes-go.md#where-each-byte-goes) and [a cold start](a-start-reads-what-it-needs.md#where-the-time-goes) each have a table of their own.
