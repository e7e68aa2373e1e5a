# Admission control bounds the queueing delay, and not the bytes in the queue

**Status: partly superseded.** The window in the last section was replaced by
[one that goes by busy time](bound-replay-by-busy-time.md). [Later work](load-shedding-and-follower-lag-bound.md) deals with
several of the misses.

Under overload the cluster committed far less than its capacity, and was slow to refuse. This entry traces where the throughput
went. It then gives the rule for admission control: a gateway admits only what the cluster can finish in 300 ms, beyond the
latency that it has with no queue.

**Older words on this page,** and what they mean:

- admission's *credit*: its burst allowance
- a *merge*: a compaction
- a *preview*: a prefetch
- *rot*: corruption
- the *screen*: the duplicate pre-check
- *strain*: overload

The *storm* is the overload with its retries, and a *climb* is the ramp of load that measures capacity. A replica *rests* when it
pauses its look-ups, to leave the disk to writes.

---

`overload` committed 69% of capacity, and took 758 ms to refuse. All lab figures here are single runs, with counters added, on a
32-core machine that had other work, and whose one disk drifted between 400 and 1,000 MB/s. Most had a shortened climb.

## Where the 31% went

| Cause | How we knew | Change |
|---|---|---|
| **Seventeen points were commits that we did not count.** One write in six is a retry, and most of those are of transfers that had been refused. They take a position, and no replica can tell them from first calls. | 830,000 writes a second were acknowledged while `rate` showed 687,000. | The target reads `commits`, which counts every write that ran. Duplicates, about 6%, still count as lost. |
| **A follower that fell behind became the slowest.** Previews were queued as entries *arrived*. At 32 MB behind, the queue held only entries that were seconds away, and execution waited for the disk at every step. It then reread its log from the shared disk, and screened retries against a stale history, so that every replica read for them. | A plain climb fell from 1,330,000/s to 850,000. Three followers were over 1,000 entries behind, their previews' lane a tenth busy, and the disk's reads had gone from 95 to 310 MB/s. | Previews follow the executor (0b92717). |
| **Results waited behind entries.** A quorum can outrun the link to a site of two. | On 100 Mbit/s links that site's answers took 730 to 1,300 ms. | They take the urgent connection while the stream is late. |
| Look-ups took up to 85% of their lane, not an eighth. One job of 8,000 look-ups outlasted the overload, so the pause that should have followed it never came. | The lane's time. | 256 at a time, under strain. |
| The client judged writes by the delay of look-ups, and refused them all by turns. | A replica's intake swung between 14,000 and 89,000 a second; a test shows the look-ups' part. | A backlog for each verb. |

In one run the storm itself cost little: at three times capacity, 855,000 first calls a second were acknowledged with the ordinary mix, and about 839,000 writes in all with the retries. Others disagree; see the end.

## Why refusals were slow

Replicas refuse at once. The client sent a refused batch again up to three times, each after the backlog's delay of about 250 ms, which
fits the 758 ms; we did not trace that run. It now stops retrying once a refusal has reached a caller. Calls that
expire at a lagging site count as failures too, and so does the load generator's own lateness. That was most of it in our runs, before the change as well: 136 ms of 152.

## The rule

The old one admitted what had been answered in 200 ms, or 3 MiB if that was more, and cut the 3 MiB to 16 KiB after a time-out. We gave the simulator's
links a bandwidth, and offered three real replicas a load that never holds back, with a deadline of a second:

| Links of 4.4 MB/s, or as said | Old | New |
|---|---|---|
| Three times capacity: timely commits in the first four seconds | 97, 52, 0 and 22% | 101, 102, 101 and 102% |
| Ten times | 98, 16, 0 and 42% | 98, 50, 102 and 102% |
| 13 MB/s, three times: the standing delay | 740 ms | about 400, before the last adjustments |
| Replicas 60 ms apart, or disks that take 150 ms, at a fifth of capacity after an overload | **still refused a third to four fifths**: only an answer within 200 ms raised the cut | refuses nothing |

Now a replica admits what the cluster gets through in 300 ms, on top of what distance, disks and execution cost with no queue. The 3 MiB is an allowance for bursts, which
shrinks while a queue stands. The screen's queue is bounded in time as well.

What failed on the way:

- **Learning the time with no queue from the answers alone.** Learnt slowly, it settled where it still refused at half load. Learnt at once, a flood's
  first answers spoiled it. It is now measured, from beacons and the lanes, and learnt only when holding back has not helped.
- **Keeping the greatest measurement.** In the lab it stuck at 300 ms on lagging followers.
- **Waiting for answers to show a queue.** At ten times capacity a follower had spent its credit before its first. An overdue batch, while the log is still growing, shows a queue sooner.

## Where it stands

| | Capacity | Commits | `rate` | Refusals, p99 | Normal after |
|---|---|---|---|---|---|
| Before (a6f1e81), short climb | 946,000 | not counted | 687,000, 73% | 152 ms | 1.2 s |
| d0ff6c7, short climb | 1,350,000 | 710,000, 53% | 630,000 | 150 ms | 0 s |
| With 0b92717's previews, the whole scenario | 1,251,000 | 793,000, **63%** | 709,000, 57% | 112 ms | 0 s |
| Eight cores, likewise, checked | 627,000 | 227,000, 36% | 201,000 | 1,081 ms | 0.9 s |
| 100 Mbit/s links, short climb, about 5d4c177, checked | 206,000 | 192,000, **93%** | 172,000, 84% | 1,004 ms | 5.1 s |

The first three are *unchecked*. Capacity rose between the first two because [transfers became smaller](less-write-amplification.md), and the rate under overload did not rise with it.
On eight cores a wiped follower then voted within 12 s, with the overload going on, and no promise was broken.

In an earlier run on 100 Mbit/s links, capacity was 204,000/s. Acknowledgements, duplicates included, ran at 171,000 to 212,000 at three times that, 158,000 to 191,000
at ten times, and 205,000 to 213,000 for two minutes at one and a half. Before, they swung between 95,000 and 156,000, with larger transfers, and p99 took 4 s to be normal again.
Stock clients that never hold back, with batches of 100 on those links, got 138,000 to 151,000/s of the 147,000 that the links carry: gRPC at three times, with refusals in 11 ms at p99,
and JSON at twice, in 28 ms.

**Still missed.**

- **The scenario's 90%.** Followers now keep up, but the one disk moves about 900 MB/s in all, and the primary waits for it, in previews and in the log. Reads took 95 MB/s of that
  in the climb and 170 to 285 in the storm. The screen's are about 100; we did not separate the rest from the index's merges and the machine's other work. Capacity is also the best three seconds of a noisy climb.
  Refusing an old retry alone, and not its whole request, would save the screen's part. It needs a change of protocol, and was not built.
- Refusals take 112 ms against the scenario's new limit of 100, of which the generator's lateness is 82.
- In that run look-ups got far less than their eighth: from none to 500 a second at each replica. By reading, a resting replica refused them, and clients then tried
  one id at a time. They now gather during the rest. That is tested in the simulator, but not measured.
- On eight cores the load generator can't make three times capacity's calls. It falls a whole deadline behind, and sends calls that are about to expire.
  No replica was refusing. We did not make it cheaper: of its 10 cores on the large machine, two walk the schedule once for each pacer, and the rest is spread thin.
- Stock gRPC at ten times capacity collapsed. The client shared 14 cores with the replicas, and we did not find out which was short. A replica decodes a request before it refuses it.
- Under a lasting overload of thin links, the two followers that share one link never caught up, and so took no clients. That run waited for them until we stopped it, and has no verdict.
- On those links the same site's clients had 74,000 calls end as unknown at their deadline, and p99 took 5.1 s to be normal, which is no better than before. The other sites had none, and
  refusals in 4 and 40 ms. We did not trace it.
- A sudden rise of the round trip by 200 ms brings refusals for up to two seconds, until the beacons show it. The old rule bore that.

## Later: the log must not outrun execution

An independent check cut the power to seven replicas whose indexes were short of memory, and rotted those too. Nothing was
acknowledged for 16 s, and for 33 s when we repeated it. We expected to find the time in remaking the index; that took 2 s. In
those two seconds the primary committed a full pipeline, 8 MiB, which then took half a minute to execute, for callers who had long gone.

A pipeline's bytes are a poor measure of its time. The primary now starts with room for one entry, earns more by executing
promptly, and loses it when a committed entry has waited for two election timeouts. It refuses a batch that has been queued for
three. With one timeout in place of two, the same case gave a gap of 6.6 s, but a simulated cluster whose execution was slow and
yet keeping up had needless refusals. `failover` (79 ms) and `peak` (p99 17 ms) were as before, in one unchecked run each.
[A simpler rule](bound-replay-by-busy-time.md) has since replaced that one.
