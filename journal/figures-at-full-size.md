# At full size no call fails in a rebuild of 2 TB, but most targets for latency and bytes are missed

**Status: current.**

These runs end the work on full size. They measure 2c1e887f against a5bef346. The cold restarts, the crowd and the 2 TB ran at 1c8b25d9, 19281941 and 4718da27, which differ from it only in imports and in the reserving of ports.

| Target | Needed | Result | What stands in the way |
|---|---|---|---|
| p99 of 40,000 sessions, over that of 40 connections | 2 | **Missed** when steady: 2.1, 5.4, 2.6. In a rebuild: 1.1, 2.5, 1.5 | [One more hop, on hosts that steal time](the-tail-of-a-crowd.md#where-it-stands). The gain from about 4 is the generator's. |
| 2 TB: failed calls | 0 | Met | |
| 2 TB: p99 in the rebuild, over steady | 1.5 | **Missed:** 2.8 | [The guard's allowance, and one disk](#the-rebuild-of-2-tb) |
| `sale`: failed calls | 0 | **Missed** in one run of three | [The queue of look-ups for the disk](bugs/reads-old-look-ups-are-refused-in-an-overload.md) |
| `sale`: p99 in the rebuild | 30 ms | **Missed:** 139 to 369 | [Full processors, and a full disk](#sale) |
| Bytes for a transfer in `floor` | 330 | **Missed:** 412 to 428 | [The scrubber, thinning, the second copy, and 136 that are paid once](where-the-bytes-go.md#what-stands-in-the-way) |
| Seconds without writes after a cold restart | 7 | 5.3 to 5.5, but 7.4 and 7.9 after a kill during a checkpoint | [Accounts, filters and segments](a-start-reads-what-it-needs.md#what-stands-in-the-way). Those volumes give a5bef346 8 to 9 s, and not 12. |
| `floor`, `day` and `capacity` | No worse | Every range of latency, time and rate overlaps a5bef346's. The medians of `floor`'s latencies are 4 to 8% higher. | |

## Method

`floor`, `day`, `sale` and `capacity` ran on otherwise idle machines of 32 cores and one disk, whose hosts had other tenants. The servers alternated, the old one first, under the lab and the Go client of 2c1e887f.
So a5bef346 also gains from [the client's fewer requests](reads-beside-a-busy-disk.md#what-made-the-tail). The third run of 2c1e887f was checked, and kept every promise. No run was left out or repeated.
Cells have the runs in order, and times are in ms. A star marks a phase in which the host took over 2% of the cores.

## `floor` and `day`

| In the primary's site | a5bef346 | 2c1e887f |
|---|---|---|
| `floor`: steady p50 | 5.86, 5.47, 5.54 | 8.26\*, 5.76, 5.73 |
| Steady p99 | 14.7, 9.02, 9.47 | 18.8\*, 9.66, 10.2 |
| p99 in the rebuild | 10.6, 11.7, 10.4 | 14.0\*, 10.6, 11.2 |
| Seconds to vote | 22.2, 21.8, 22.0 | 22.3, 22.0, 22.1 |
| Bytes written; read | 305, 306, 305; 259, 260, 260 | 251, 266, 266; 161, 160, 162 |
| Cores of the busiest replica | 1.97, 1.90, 1.88 | 1.84, 1.93, 1.89 |
| The share that the host took when steady, % | 0.7, 0.1, 0.1 | 13, 0.2, 1.1 |
| `day`: steady p99 | 15.4, 12.7, 12.9 | 13.2, 12.7, 12.6 |
| p99 in the rebuild | 15.7, 13.8, 14.2 | 14.9, 14.5, 13.6 |
| The same with two down | 52, 48, 69 | 57, 44, 43 |
| The longest gap then | 76, 75, 71 | 82, 55, 70 |
| Seconds to vote | 25.4, 26.2, 26.2 | 27.5, 26.2, 26.1 |
| Bytes written; read | 316, 291, 286; 117, 95, 100 | 270, 274, 270; 87, 87, 87 |

No call failed. In the calm runs, the median of `floor` is 0.2 to 0.3 ms higher than that of a5bef346. The host also took more in those runs, and the cause was not traced.

## `capacity`

The search began at a million a second. It offers more than the cluster carries, so some writes are refused by design.

| | a5bef346 | 2c1e887f |
|---|---|---|
| Million transfers a second | 2.43\*, 2.61, 2.79 | 2.65, 2.68, 2.58 |
| Refused writes, thousands | 5,994\*, 338, 95 | 416, 398, 365 |
| Failed reads, thousands | 396\*, 358, 208 | 0, 0, 0 |

`capacity-random` was not run, although the index now keeps more runs.

## `sale`

| All sites | a5bef346 | 2c1e887f |
|---|---|---|
| Failed reads, thousands | 4,391\*, 1,510, 464 | 133, 0, 0 |
| Refused writes, thousands | 566\*, 0, 0 | 0, 0, 0 |
| Steady p99 | 522\*, 42, 37 | 45, 44, 42 |
| p99 in the rebuild | 1,654\*, 196, 420 | 369, 139, 147 |
| Reads' p99 in the rebuild | 1,581\*, 1,875, 1,490 | 465, 336, 113 |
| Seconds to vote, for about 5 GB | 64\*, 45, 41 | 55, 35, 44 |
| The gap when the primary is killed | 58\*, 74, 73 | 67, 291, 60 |

In our second run the failover's p99 was 532 ms, and in the third that of the seconds after the vote was 276. Neither was traced.

**The steady p99 alone is above the target.** The cores were then 82% busy, and the generator was 9 ms late at p99.
In the rebuild the cores were less busy, at 74 to 77%, and p99 was three to eight times as long. Each replica moved about 330 bytes for each of 550,000 transfers a second, so the five asked 0.9 GB/s of one disk and its cache, beside the copy.
We take the disk for the cause of that rise, but did not trace these runs. `sale` has not run with a disk for each replica.

## The rebuild of 2 TB

One checked run on an idle machine of 32 cores, whose host took 0.4%. 194,727,338 writes were acknowledged, none was lost, and no call failed. The longest gap was 30 ms.

| | The limit | Steady | In the rebuild | [At 88c03a82](generated-history.md#the-run-of-2-tb), on a busy machine |
|---|---|---|---|---|
| From the blank start to the vote | No link bound it. One writer stored 962 MB/s on this disk. | | 1,476 s, or 1,355 MB/s | 2,275 s |
| Half of the copy / 90% / the vote, s | | | 768 / 1,349 / 1,476 | 1,076 / 2,018 / 2,275 |
| p50 / p99 / p99.9, ms | 0.1 for a sync, and the hops | 1.95 / 4.5 / 8.8 | 4.2 / 12.8 / 19 | 15 / 98 in the rebuild |
| Cores of the primary / a donor / the rebuilder | | 2.0 / 1.9 | 1.7 / 2.8 to 3.7 / 4.4 | |
| A replica's wait for a processor, s/s | 0 | 0.05 | 0.13 to 0.29 | |
| The disk's mean write, ms; MB/s written | | 0.10; 106 | 0.31; 1,480 | |
| The rebuilder's processor seconds for each GB | | | 3.0 to 3.6, with no trend | 3.5, rising to 6.2 |

**There is no long tail, and the bursts are gone.** No replica logged a slow step. Of 1,476 seconds, 45 had a p99 over 19 ms, and the worst had 42.
Eleven of those fell on a period of exactly 120 s, among them the six worst. That is the period of Go's forced collection, and the generator was late in those that we looked at. We did not confirm whose collection it was.

**The ratio is missed in the ordinary seconds,** whose median p99 was 10.3 ms against 4.0. The guard's limit stood at 3.5 to 4.2 ms, twice the steady median, and the copy was backing off 40% of the time. So the guard held what it is set to hold.
Its allowance is a tenth, 0.7 ms and twice the noise. That is little for a commit of 5.5 ms between sites, and doubles one of 2 ms on loopback.

**A slower copy did not meet the target either,** so we left the allowance alone. These were single unchecked runs of a minute, straight afterwards, when the host had begun to take more:

| The copy, MB/s | Steady p99 | In the rebuild | Ratio | Stolen, steady and in the rebuild |
|---|---|---|---|---|
| 562 | 6.1 | 13.6 | 2.2 | 3%, 5% |
| 287 | 6.9 | 13.2 | 1.9 | 3%, 7% |

On another machine, [456 MB/s cost nothing](bursts-in-a-long-copy.md#measurements), but its steady p99 was 9.9 ms. We had predicted 1.4 from there.
The rebuilder's writes share one virtual disk with every log, and the wipe also takes a voter away. Telling those apart needs a disk for each replica.

**What the run does not show.** Its history has an eighteenth of the ids that short memos would give, and no posting lists. So neither an index of 34 billion ids nor [the download of lists](where-the-bytes-go.md#what-each-change-gains) has run at this size.

## The costs of this work

- The id index keeps up to 15% more disk, and up to 640 runs open.
- A look-up that needs the disk takes a second job, and a fifth more allocations.
- A copy that slows commits is about a sixth slower, by a model. Packet loss is noticed 100 ms later.
- A front's call costs about 12% more in a burst.
- Corruption in the part of the log that a start skips is found up to 40 s later.
