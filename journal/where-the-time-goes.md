# Where the time goes in the main job

**Status: current.**

## The question for separate machines

On one machine the slowest 1% of the writes spend 20 to 27 ms in a sync, on a disk that five replicas share, and the threads wait for a processor as long as they run.
The brief's 20 GB and 40,000 sessions do not fit there at all. So: **with a disk and processors for each replica, at the largest size that fits, which phase makes the tail, and what bounds the time until the vote?**
That needs five machines for the replicas and one in each site for its clients.

## At 0b742ac9, before the speed work

**The machines.** Five replicas on virtual machines of eight cores, in sites of 2, 2 and 1, and a generator in each site. Round trips were 2 and 12 ms, and each machine could send 1 Gbit/s to another site.
The network is tunnelled in user space, which took about one core on each machine. Their hosts stole 0.2 to 2.7 cores, and processors can differ by a factor of two. So read the proportions, and not the milliseconds.

**The size.** The disks had 24 GB free, so the copy was 14.3 GB, and not the brief's 20. The load was the reference's: 120,000 transfers a second, half with random ids, on ten million accounts with a Zipf law.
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
