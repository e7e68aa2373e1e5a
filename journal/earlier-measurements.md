# Earlier measurements: long histories, lossy links and separate machines

**Status: current.**

Each section names its own commit. [The page on performance](../docs/performance.md) has the latest figures, but repeats few of these runs.

## How it was measured

Unless a section says otherwise, five replicas, the load generator and the link emulator share one 32-core virtual machine and **one disk**.
Fsync, TLS between replicas, deduplication, checkpoints and retention are all on. The donors share their preloaded
segments through hard links, but the replica that is rebuilt makes a real copy. The sites are called east, west and south, and the primary is in the east.
[The lab's page](../docs/testing.md#the-fault-lab) describes the load.

- Latency is in milliseconds, and is measured from the time at which a call was due to be sent.
- The *worst second* is the highest p99 of any one second.
- A *gap* is the longest time without an acknowledgement, in milliseconds.
- A *climb* raises the rate in steps until the cluster falls behind.
- Every run was at full length, and was checked against the promises, unless it is marked *unchecked*.
- In the tables of targets, **a bold figure missed its target**.

## Against the size of the history

![Capacity and memory by the size of the history](performance-history.svg)

Each bar is the best rate of one *unchecked* climb, at any latency. The bars for random ids are from 73205a0, in alternating runs on a busy host. The bars for time-ordered ids are older, from 05675f1.
The one climb at 4 GB ran while the disk was slow.

**With random ids and 20 GB of history, the cluster keeps 96 to 100% of the capacity that it has with an empty log.** That history holds 347 million ids. Before the id index had
[shared Bloom filters](shared-bloom-filters.md), the figure was 52%. A stricter measure is the last step of the climb at which the cluster kept up. By that measure, the three runs kept **74**, 89 and 87%. With the whole lab on
eight cores, the figure is about **70%**.

Those runs were made before the index was [partitioned](partitioned-id-index.md). With 230 million random ids, the index alone now takes 7% more processor time
than it did then, and writes 26 bytes for each id instead of 18. [The journal](a-short-manual.md#a-scale-model-of-the-id-index) has a model of up to 34 billion ids.

## Statements and cuts

At f115c1f5, before posting lists and delta checkpoints, among two million accounts, on three replicas of two processors each with their data in memory. Each figure is one run of
`go test ./internal/testing/endtoend -run - -bench Reports -benchtime 1x`, on 16 shared cores.

| Seconds | Go client | gRPC | JSON | Command |
|---|---|---|---|---|
| One account's records among 4 million transfers | 0.24 | 0.29 | 0.29 | 0.29 |
| One account of a cut | 0.015 | 0.010 | 0.010 | 0.06 |
| A whole cut | 0.6 | 3.4 | 20 | 1.9 |
| `cut verify`, after 8 million transfers and legs | | | | 8.4 |

The first 1,000 lines of [a statement](../docs/statements.md) from 20 GB of history, under 60,000 transfers a second, are medians of one run of `BenchmarkFirstPage` on 16 shared cores. [The target of 50 ms is missed](posting-lists.md#figures) from the disk, and in JSON.
Since 0dc8963d the waits for the disk overlap, which has not been measured.

| Milliseconds, at about 2f3618a6 | Go client | gRPC | JSON |
|---|---|---|---|
| Cached | 33 | 33 | 57 |
| From the disk | 71 | 70 | 103 |

## Beside etcd, NATS and Dragonboat

This is one run, at d7c7785. Each system ran five replicas on loopback, started empty, and synced before every acknowledgement.

| System | Peak rate a second (p99) | Best rate with p99 under 50 | At 120,000/s: p50 / p99 / p99.9 | Gaps when two leaders were killed in turn |
|---|---|---|---|---|
| ledgerlog | 2,209,000 (76) | 2,042,000 | 1.6 / 2.5 / 3.3 | 28, 24 |
| Dragonboat, packed | 1,261,000 (31) | 1,261,000 | 3.7 / 84.5 / 140 | 1,298, 1,586 |
| NATS JetStream, packed | 1,059,000 (92) | 970,000 | 3.5 / 42.2 / 62.4 | 4,947, 6,459 |
| Dragonboat | 476,000 (63) | 390,000 | 4.0 / 30.4 / 78.0 | 1,307, 1,884 |
| etcd | 110,000 (97) | 107,000 | 20.1 / 95.0 / 109 | 1,550, 954 |
| NATS JetStream | 80,000 (1,481) | 45,000 | reached only 64,000/s | 5,224, 4,565 |

These peaks last 4 s, with a million accounts and no retries or reads, so they are much easier than the scenario `peak`. Compare the rows
only with each other. "Packed" means that a whole batch is sent as one message. Only ledgerlog checks balances, rejects repeated ids over all its
history, and uses TLS between replicas. The other systems are more general, and their gaps are mostly timeouts that can be lowered.
[bench/peers](../bench/peers/README.md) lists the differences.

## On separate machines

These runs used five machines with eight cores each, in three sites, at b248f60. The hosts took up to three cores from each machine for other work.
[The journal](checks/separate-machines.md) has every run. One run of `rebuild` was checked, and the rest are *unchecked*.

| Scenario | Measured | What limited it |
|---|---|---|
| `steady`, three runs, in the primary's site | p50 **7.9 to 9.8**, p99 **13.2 to 17.5**; 1.6 cores | The tunnelled network, which took 6 ms before any work was done; and the hosts. |
| `rebuild`, six runs, of which the first three were at 2e5325a | Votes after 37.5, 37.5, 37.5, **50.6**, 37.8 and 41.5 s. In the rebuilt replica's site, p99 was 12.4 → 11.8, 11.5 → 12.0, 13.6 → 14.6, 37 → 35, 21 → **34**, and 16 → **23**. Every run **missed** a target for the worst second. | The link, and the hosts. With the follower only stopped and not rebuilding, the two bold p99s were 29 and 23. |
| `peak`, two runs | 1,000,000 a second, with p99 39 and 25 | The offered load. The primary's machine was half idle. |

When each replica had its own disk, the code from before [the changes for a shared disk](prefer-donors-outside-the-quorum.md) did about as well in `rebuild`.

## Links that lose packets

`lossy-links` runs real TCP at an MTU of 1500, over links of 20 ms and 1 Gbit/s. These are single, *unchecked* runs of about 03b88c2 and aa79ffd, **on a machine that had more work than processors**.
They offered 30,000 transfers a second with memos of 256 bytes, which is about the bytes of the full load, and copied 1.1 GB. The hosts' default was Reno, because
that kernel did not allow CUBIC in a namespace. The second table has the full rate and CUBIC.

| | Loss | The copy votes after | The most that a voter lagged | Transfers a second | p99 in the primary's site |
|---|---|---|---|---|---|
| BBR is available | none | 18.5 s | 0.5 s | all | 309 |
| | 0.1% | 13.4 s | 0.1 s | all | 128 |
| | 1% | 20.6 s | 0.2 s | all | 149 |
| BBR is missing | none | 24.5 s | 0.3 s | all | 79 |
| | 0.1% | 17.5 s | 0.3 s | all | 128 |
| | 1% | 27.3 s | 0.3 s | all | 143 |

The targets are that a copy keeps 80% of its rate at 0.1% loss and half at 1%, that no voter lags at 0.1%, and that the whole load commits at 1%. Each run met them, but its
copy without loss was slowed by the machine. The best copy without loss in any run took 12.5 s. Against that, **the copies without BBR missed,** with 71% and 46%.
A later run without BBR, at 138cfc7 and with four times more work than processors, **missed** by more: its copies took 28, 46 and 69 s, and during the last only 90% of the load committed.
When loss first begins, a voter lags by up to two seconds until stripes have been added. [The journal](bbr-for-copies-and-stripes-under-loss.md) has the design.

These runs used five separate machines whose default was CUBIC, at an MTU of 1500, with 20 ms between sites, at 46add0a. They offered 120,000 transfers a second.
Each is one *unchecked* run. History grew from run to run, so the rates are estimates, from its size at the end of each run.

| Loss | The copy votes after | History | The copy's rate | Transfers a second | p99 before → during, ms |
|---|---|---|---|---|---|
| none | 7.6 s | 1.5 GB | about 190 MB/s | all | 35 → 42 |
| 0.1% | 10.1 s | 1.7 GB | about 170 MB/s | all | 41 → 43 |
| 1% | 15.0 s | 2.0 GB | about 135 MB/s | all | 50 → 69 |

In the one sample of status in each run, no voter was more than 10,000 operations behind. So these runs met the targets.

## A copy with no cap on the links

These rebuilds of 4 GB ran on an idle machine of 32 cores, and are unchecked. Rates run from the wipe to the vote. On disk, all five replicas share one virtual disk, which is the limit.

| Scenario | Data is | MB/s | p99 before → during, ms | Aim |
|---|---|---|---|---|
| `targets/sale` without its reads, at 4eb910d1 | on disk | 182, 245, 242 | 32 → 125, 35 → 60, 33 → 47 | 600 MB/s and 15 ms: **missed** |
| | in memory | 474, 581, and one run that timed out | 27 → 57, 27 → 46 | |
| `rebuild-idle` with 4 GB, at 31ef2e58 | on disk | 298, 362, 329 | | 1,000 MB/s: **missed** |
| | in memory | 514, 751, 729 | | |

In memory, the middle of a copy runs at 0.9 to 1 GB/s under that load, and at 1.7 to 2 GB/s without it. Its start and its end take 3 s together. [The journal](rebuild-at-the-links-speed.md) says where the time goes.

## Forty thousand connections

Five replicas with 8 cores each, and ten load generators, ran on separate virtual machines at about a507dbb5. One follower was wiped, and copied 0.4 GB. Traffic went through a tunnel in software, which saturates a core
at the reference rate, so the load was 60,000 single calls a second over TLS. The hosts were busy, and the runs *unchecked*. [The journal](a-crowd-moves.md) has the details, and a checked run.

| Three runs | Writes that failed | Worst second's p99 at any generator, s | Votes after, s |
|---|---|---|---|
| Stock gRPC | 0, 0, 0 | 4.2, 2.3, 2.2 | 3.8, 3.4, 3.0 |
| Go client | **13, 441, 124** | **3.5, 2.8, 2.3** | 3.9, 3.3, 2.9 |
| Target, at 120,000 a second | 0 | 1, or with stock gRPC normal after 5 s | 5 |

## One hour on separate machines

Five machines took 120,000 transfers a second for 61 minutes at 729a996, with 10 million accounts, half of the ids random, and 4 GB retained. History turned over
about five times. The MTU was 1500. The run was *unchecked*. No write was refused or left unknown, and the view never changed.

| From minute 15 to minute 60, over all five replicas | Least | Most |
|---|---|---|
| Memory, MiB | 1,393 | 1,641 |
| Open files | 160 | 321 |
| Disk, MiB | 6,803 | 7,150 |

None of these had a trend. In each ten minutes, the median second's p99 was 18.7, 11.9, 11.6, 12.9, 13.4 and 12.0 ms. Over the whole run p50 was 7.2 ms, p99 was 29 ms,
and the slowest write took 243 ms. The load generator's machine was saturated, which adds to these latencies.
