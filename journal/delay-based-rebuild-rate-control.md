# A rebuild's rate follows the link's queueing delay

**Status: partly superseded.** The controller [no longer undoes cuts](checks/rate-control-review.md#a-simpler-throttle): it waits
before it cuts. The figures are older than [those in the documents](../docs/performance.md).

A rebuild should fill its link without delaying the commits that share that link. The receiver raises its rate until round trips
show a small queue, and then cuts the rate. It also slows down when commit latency rises. This entry has the controllers that we
tried, and a projection to 2 TB.

**Older words on this page,** and what they mean:

- the *floor*: a copy's minimum rate
- the *knee*: the rate at which a queue last appeared
- to *lend*: to serve data as a donor
- a *merge*: a compaction
- the *throttle*: the rebuild's rate control

The model is now in `internal/replica/rebuild/rate/scheduler_test.go`.

---

**The problem.** A rebuild should take nearly all of a 1 Gbit/s link and add under a millisecond to
the commits that share it. Those two pull against each other: a link is only known to be full once it
has a queue.

## What we tried

"The model" is the fluid link in `internal/replica/rebuild/throttle_test.go`. The rest is `ledgerlab run
scenarios/rebuild.toml`, one run each.

| Throttle | Commit | Result |
|---|---|---|
| None | a2e5bac | 38.7 s, but p99 rose by 6.2, 7.5 and 6.6 ms in the three sites. |
| Stay under the knee: cut 8% at 0.4 ms of queue, creep back at 3% a second. Also cut when commits slow for 0.3 s. | 3180730 | The model: 95% of the link, 0.7 ms of queue at p99. Real processes on a busy machine: 71 and 84 s. |
| Creep at 5%, and faster away from the knee | not kept | The model, with a 60 ms stall about once a second: 58% of the link. Each false alarm cost 8%, and they came faster than the creep. |
| Also undo a cut whose queue came at once and went within 150 ms | 803c78a | That model: 95%. Real processes on a busier machine: 76 s. A trace showed the delay signal holding 110 to 120 MB/s, and the *latency* signal taking it to the floor again and again, on other programs' noise. |
| Cut for latency only after a second of it, beyond its usual spread, and leave the knee alone | 858a771 | A quiet machine: 40.4, 40.6 and 46 s for the three sites' followers, at about 115 MiB/s. **Kept.** |

We also tried resting at 88% of the knee for six seconds after each cut, to cross it less often (not kept). Wiping the
primary's neighbour, whose copy shares a link with the acknowledgements, those took 1.2 to 1.3 ms at p50 and 1.5 to 1.6
at p95 either way, and the vote came after 22.3 s instead of 20.4.

On small, busy machines it needed more: see [rate-control-tolerates-jitter.md](rate-control-tolerates-jitter.md).

We did not build LEDBAT as published. It steers toward a standing queue, and commits would wait in it.

The first guess was that the link would be what clients felt. Once it was quiet they still felt the
disk: see [receiver-driven-rebuild.md](receiver-driven-rebuild.md).

## Where it stands

Later figures are in [performance](../docs/performance.md). The slow second at the kill was since cured by [fast failover](fast-client-failover.md), and
the 330 ms pause is likely the first of [the pauses that we later traced](page-faults-and-deletion-off-the-commit-path.md).

At a2e5bac, one run each, with five replicas on one 32-core machine and one disk, and little else
running. The donors share their preloaded segments by hard link; the rebuilder's copy is its own. The
limit on the time is 48.5 s, 1.3 times the ideal 37.3. The limit on p99 is 1.1 times steady plus 1 ms.
**Bold is a miss.**

| Wiped follower | Votes after | p99 in ms, steady → rebuild: east (the primary's) | west | south | Worst second: east, west, south |
|---|---|---|---|---|---|
| West | 41.7 s | 9.7 → 10.2 | 12.2 → 13.4 | 22.9 → 23.7 | **22.7**, **196**, 36.9 |
| South | 40.5 s | 8.8 → 8.1 | 11.3 → 10.7 | 22.4 → 24.1 | **22.9**, **27.1**, **205** |
| East | 40.8 s | 8.8 → **11.1** | 11.3 → **13.5** | 22.4 → 24.3 | **127**, 19.3, 30.2 |
| West, throttle off | 38.7 s | 8.7 → **14.9** | 11.3 → **18.8** | 22.1 → **28.7** | **25.3**, **145**, 38.1 |

Each copied 4.35 to 4.38 GB of 4.28 retained, none of it from the primary. The first row's history
was checked, and nothing was lost; the other three were run for their figures only.

- **The worst second is missed in the wiped replica's own site, by far.** That is the second of the
  kill, not of the copy. The kernel takes 120 to 155 ms to end a 2 GB process and close its sockets,
  and its clients wait that long before they move. Meeting the target would need clients that give up
  on a replica after some 20 ms of silence. We did not try that.
- Three more worst seconds are missed by 3 to 5 ms. We have not found their cause.
- The primary's neighbour misses p99 by 0.5 and 0.1 ms. Without it every commit needs both western
  replicas, which are also the donors. We have not separated the one effect from the other.

All of these were checked, and kept every promise:

| Scenario | Commit | Result |
|---|---|---|
| `site-fire` | a2e5bac | Both vote after 42.4 and 43.5 s. p99 is 45.8 ms against the survivors' 44.0; the worst site is at 1.17 times. The pair then carried 120,000/s. An earlier run (10b0493, before files were freed in steps) missed in two sites, at 1.36 and 1.67 times. |
| `burst` | a2e5bac | 299,000/s at p99 46.8 ms, nothing refused; it votes after 42.3 s (ideal 41.2). |
| `moving-target` | 2ae5d97 | At 200 Mbit/s, 83.3 s (ideal 85.2), overtaken by 3 checkpoints while 9.2 million operations expired. No donor's disk passed 2.65 GB, against a limit of 3.02. |
| `rolling-wipe` | 2ae5d97 | Five rebuilds of 1.25 GB, in 11.9 to 13.5 s each. |
| `second-failure` | 2ae5d97 | Commits went on after the second failure, stopped after the third, and resumed about 8 s after those two were started. |

**`rebuild-20g`**, once, at 6befd42, with 347 million operations and random ids. The history was checked,
and all 26.8 million acknowledged writes were there. Two earlier attempts gave no report: one was cut off,
and one nearly filled the disk, of which the scenario needs about 70 GB.

| Votes after (ideal) | p99 in ms, steady → rebuild: east | west | south | Worst second: east, west, south |
|---|---|---|---|---|
| 176 s (177) | 9.5 → 10.1 | 12.2 → 12.8 | 22.9 → 23.6 | **338**, **340**, **352** |

It copied 20.4 GB, none from the primary. The largest replica peaked at 3.02 GiB, and an intact one that was
killed voted again after 5.2 s. It can beat the ideal because retention spares it the oldest segments. The
worst second is not the kill alone this time: commits paused for 330 ms in every site, with no change of view,
and we don't know why. p99.9 during the rebuild was 183 ms, against 28 ms before it.

## 2 TB at 1 Gbit/s

This is arithmetic from the runs above, and has not been run.

| | From | Projection |
|---|---|---|
| Time, retention at work | 119 MB/s in the 20 GB run. Expiry spares as much as the log adds. | 4.7 hours |
| Time, nothing expiring | Segments grow by 7 MB/s at 120,000/s | 5.0 hours |
| The last stage | 230 MB of accounts, then a few seconds of log | under 10 s, at any size of history |
| Manifests | 31,000 segments, read anew at each of some 700 checkpoints | about 2 MB each, 0.1% of the copy |
| The copy's memory | At most 8 MiB asked of each donor, 16 MiB waiting for the disk, 32 MiB of log out of order and 64 MiB staged | the same at any size, but for the list of segments |
| Disk | The index is about a quarter of the segments; the log and checkpoints about 1 GB | 2.5 TB, and a donor needs no more for lending |
| Indexing | The copy brings 2 million ids a second; the index took 8 million in a trial | keeps up, if its merges do: not measured beyond 347 million ids |
| Look-ups for each operation | [id-index-of-immutable-runs.md](id-index-of-immutable-runs.md), at 15 billion ids | 9.7 filters and 0.15 disk reads with 16 GiB for the index; 2.3 reads with the default 1.5 GiB, too many for 120,000/s |

Segments keep 58 bytes an operation, not the 128 that we had planned for. So 15 billion operations
are 0.87 TB and two hours, and a full 2 TB is 34 billion, whose index would need over 32 GiB.
