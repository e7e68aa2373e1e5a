# The fifth check of the promises

**Status: superseded.** The code has changed since, and [later checks](../README.md#checks-of-the-promises) followed. [Replication credit](../replication-credit.md) has since closed the open failure.

This was the last check that was made by hand. [A program](../repeatable-promise-check.md) now repeats most of it.

**Older words on this page,** and what they mean:

- *darkness*: a power cut of all replicas
- a *gate*: a shared Bloom filter
- a *hoarder*: a client that holds much memory
- to *mend*: to repair
- the *reserve*: the follower lag bound, or the spare replica that it keeps close
- *rot*: corruption
- a *starved* index: an index with too little memory for its filters

---

Much changed after [the fourth check](fourth-promise-check.md), so someone who wrote none of the code listed the promises
afresh, recorded clients under load and faults, and held the record against each. The whole check ran three times: on 339c7ae, and after
each of two fixes, on f5ec5e3 and on **49e774c**.

**No run lost an acknowledged write or gave a wrong answer. P5 was broken in two ways. One is fixed, and one is open:** under a lasting overload
on thin links, the loss of one replica once stopped writes for 12 s. That run passed at 49e774c, but nothing had been done about it.

## What was run

| Commit | | Runs | Passed | Acknowledged | Lost |
|---|---|---|---|---|---|
| 49e774c | The lab: 38 runs with three replicas, 55 with five, 42 with seven | 135 | 133 | 438,403,148 | 0 |
| | Batches | 37 | 37 | 76,445,026 | 0 |
| | Five separate machines | 4 | 4 | 80,817,172 | 0 |
| f5ec5e3 | The lab | 135 | 133 | 430,378,225 | 0 |
| | Batches | 37 | 36 | 73,183,909 | 0 |
| | Five separate machines | 4 | 3 | 81,117,344 | 0 |
| 339c7ae | The lab | 135 | 134 | 436,755,771 | 0 |
| | Batches | 37 | 35 | 66,650,175 | 0 |
| | Five separate machines | 4 | 4 | 81,585,540 | 0 |

A rehearsal, from 2e5325a to 7e00362, added 158 lab runs, 50 of batches and four on separate machines. It found no breach.

The fourth check's whole pass was repeated, with its seeds. The following were new, and but for the separate machines ran with three, five and seven replicas.

**In the lab,** on eight-core machines, beside `hostile/storm` and, with seven only, `starved-restarts` at 200 MB, 1 GB and 4 GB:

- Random ids in small segments, so that [gates](../shared-bloom-filters.md) form, with old retries, power cuts, rot in every index, old images and broken-off
  rebuilds. Then each replica rebuilt in turn, while a follower froze or died. A run failed if it saved fewer gates than it had replicas.
- Freezes on either side of 1.6 s, of one replica or all. Disks slow enough to send clients away, also while sound replicas froze.
- Ninety seconds of overload on links of 100 Mbit/s, with replicas away for 13 s at a time. A minority far too slow, while all disks paused.

**With batches,** whose client and checker share no code with the lab, while replicas were frozen and killed:

- `max_accounts` raised and lowered every second, between changes of retention, while accounts were being opened.
- Index files and gates flipped, zeroed and shuffled ten times a second; and at restarts cut short, deleted, or put back from earlier.
- An overload of small calls that share requests, a twelfth of them with an old retry.
- Every connection, of peers and of clients, held, swallowed or delivered late every few seconds, while history lasted 12 s.

**The separate machines** had four cores each, in three sites. They ran the fourth check's three schedules at 120,000 transfers a second, as nearly as
their times are known: partitions, lost packets, power cuts, freezes, old images, wipes and a destroyed machine. A fourth
offered 400,000 a second over 100 Mbit/s, with a power cut and a freeze. A second client, with stock gRPC, JSON, wrong credentials and garbage, ran beside them.

**The checkers can fail.** On falsified records, 11 or more kinds of rule fired in every run of batches. Servers were also built to leave one id in fifty out of a gate,
to mend an index block wrongly, to commit the calls that they refuse alone, to forget `max_accounts` at a change of retention, to trust a guess about a resent batch, and to ignore the horizon.
Each was caught. The last was caught only by `late-copies`, and not by three runs of batches. The new scenarios and the second checker are not in the repository.

## The promises

They come from the README, [guarantees](../../docs/guarantees.md), [api](../../docs/api.md), [runbooks](../../docs/runbooks.md),
[storage](../../docs/storage.md) and [sizing](../../docs/sizing.md). Counts are of 49e774c alone.

| Promise | Covered | Result |
|---|---|---|
| P1. A receipt keeps its position, outcome and time, while at most f disks have forgotten. | 596 million receipts | Kept |
| P2. One order. A balance or look-up reflects every earlier acknowledgement. | 4.5 billion records; 49 million reads | Kept |
| No retained id runs twice, also behind a gate or a rotten index. Another body is a conflict. | Every operation; 121 saved gates; 5.7 million old retries in batches | Kept |
| A Go call takes effect at most once, and only where its receipt says, whoever sends it again. | 494 million operations; 6,522 broken connections | Kept |
| A batch keeps its order. Outcomes follow the documented order. | 65 million pairs; every operation replayed | Kept |
| "Refused" means that nothing committed, also for one call of a request. Refusals end when overload does. | 305 million refusals | Kept, but see the two untraced runs below |
| Openings are refused at `max_accounts` and not before, and a retry gets the same answer. | 398 changes; 159,901 openings under a limit that was certain | Kept |
| A tail has no gaps, and shows only what is committed. Only retention removes history. | 6.6 million pages; 683 expiries; the youngest id to run again was 13.5 s of 12 | Kept |
| P3. A blank or old disk neither votes nor acknowledges until it has caught up. | 218 wipes; 27 million calls that would have needed it | Kept |
| P4. With no quorum, writes are refused or delayed. | 21 million calls | Kept |
| A bookmark is only a hint. Rot is not served. `ledgerlog verify` finds a stopped replica sound. | 7,404 rotten bookmarks; over 250 directories, none from a run with rot | Kept |
| A role allows only its calls. An invalid request commits nothing. A revoked certificate is cut off within seconds, and none can keep others from connecting. | As in the fourth check; revoked clients were last served within 0.8 s | Kept |
| Hoarders are cut off, and cost about 512 MiB. | 51,339 connections | About: the peak was 851 MiB, against 175 to 376 without |
| P5. Writes resume within ten seconds of health, and every replica regains its vote. | 744 healthy periods | Kept in these runs, but **one breach is open** |

One promise is narrower than at the fourth check: a batch may now also lose its order, for an id that has expired meanwhile, when a replica sends it again on a new connection.

## Failures

**Under overload on thin links, losing one replica stopped writes for 12.0 s. Open.** The separate machines were in sites of two, two and one, with 100 Mbit/s
from the primary's site to each other, which its clients' calls also crossed. They were offered 400,000 transfers a second with random ids, 11% retries and a deadline of 1 s, and took about 110,000. After 35 s the primary's
neighbour lost power, so that a quorum needed one of the two that share a link. No view changed, and writes resumed by themselves. The four runs' longest gaps were 6.6 s (in the rehearsal, after a later freeze),
8.0 s (339c7ae), **12.0 s** (f5ec5e3) and 2.7 s (49e774c).

In the failed run the primary had logged, 6 s into the load, that it was "going no faster than one replica beyond the quorum can follow", at 80,079 a second. It logs that once a minute at most,
and just before the fault it was committing 120,000 to 140,000 a second. How far behind the pair was is not known, for that record was not kept. At 49e774c the nearer of them was up to 4 s behind, and 2 s at the fault.
The likely cause is that [the reserve](../../docs/api.md#overload) fell further behind than its "few seconds".

**After a burst, a restarted replica with one processor was slow to vote. Fixed.** The fourth check's bursts, of 240 callers with 1,500
transfers a call, failed in two of four runs with five replicas at 339c7ae: a replica had no vote after 20 s. Stack dumps showed it reading the id index, for
[batches that had been sent again](../find-resent-batches-sequentially.md). Those four runs passed, unchanged, on both later commits. A sharper schedule kills the primary in each burst, and then all replicas:

| One processor, three or five replicas | Runs | A replica without a vote for over 20 s | Writes stopped for over 10 s |
|---|---|---|---|
| 385bb1e, five only | 7 | 4, one for over a minute | not measured |
| 339c7ae | 14 | 6, two for over a minute | 4: for 17, 27, 46 and 51 s |
| f5ec5e3 | 14 | 1, for 34 s | 0 |
| 49e774c | 24 | 0; the longest was 5.3 s | 0; the longest gap was 2.0 s |

So the fault is older than the fourth check, which missed it. With eight processors, 21 runs on the three commits took 5.9 s at most. These runs are not in the first table.

**Twice, calls were refused when all should have been calm. Not traced.** It was 21 calls in the bursts with seven replicas at f5ec5e3, and 17 in one of the sharper runs at 49e774c. Both came at the very end
of the load, after 3.2 and 2.0 s with no answer at all. The replicas logged nothing then, and some of the calls were stamped as begun well after the load had ended. So the
checking client itself had probably stood still until their deadlines passed. Both count as failures.

**The check's own mistakes.** The fourth check's faulty step, which rots a bookmark that may not exist, was repeated unchanged. It accounts for all five failures of the lab above, and one in the rehearsal.
Its replacement passed every time. One sharper run with eight processors failed because no stock client was told of an overload, which it requires. In the rehearsal, four runs of batches never started, for an interrupted run had left a frozen replica on their port;
and the new checker crashed on some wrong records, which was mended.

## Thin margins

- With 4 GB of history and a starved index, the longest gap was 6.2, 8.8 and 7.1 s on the three commits, the time without power included.
- While an overload fills the links, a restarted replica may not regain its vote, as [the guarantees](../../docs/guarantees.md#what-enough-replicas-means) say. With three
  replicas, a second that froze meanwhile stopped writes for all of its 13 s.
- After 30 s of darkness with ten million accounts, seven replicas on one machine had a primary in 6.4 s, and 7.2 s at 339c7ae, where the fourth check saw 3.4.
- Of the targets for speed, which are not promises, `overload`, `hostile/crowd`, `site-fire`, `rebuild-uncapped` and the starved 4 GB missed some on these small machines. So did `worst-restart` and `rolling-restart` at 339c7ae.

## Not checked

- More than f forgetful disks; the runbook for three lost disks; exit codes; interrupted founding; the wrong log or slot; a horizon or a division into calls
  named by another client than Go's. They rest on the repository's own tests.
- Saved gates on separate machines, where only the rehearsal had any; gates at hundreds of millions of ids; and lowering `index_memory` under them.
- Which donors are chosen, how soon clients leave a slow or thawed replica, how near the primary keeps a fourth replica, and latency under overload. Only their effect on answers and on P5 was judged.
- Clocks that jump, and a shortening of retention under load.
- More than 4 GB of history, runs of over six minutes, upgrades, and disks that lie about a sync. No history was small enough for Porcupine.
