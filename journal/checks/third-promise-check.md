# The third check of the promises

**Status: superseded.** [The fourth check](fourth-promise-check.md) repeated its two open failures, which
[the horizon](../horizon-stops-late-duplicates.md) and [bookmarks](../bookmarks-shorten-replay.md) had fixed.

**Older words on this page,** and what they mean:

- a *hoarder*: a client that holds much memory
- the primary's *rest*: the catch-up throttle
- *rot*: corruption
- a *twin*: a second process with the same replica's certificate

---

Much changed after [the second check](second-promise-check.md), so someone who wrote none of the code listed the promises
afresh, recorded clients under load and faults, and held the record against each. The whole check ran on d83143f and, after
one of its failures had been worked on, again on **c26f526**. A few more lines then changed, and **9127a0e** got a part of it.

**No run lost an acknowledged write. Two failures are open:**

- **With a short retention, a retry that has been answered can still run again,** from a replica that was frozen. The
  guarantees now state this as a limit of the duplicate window. By default nothing expires, and it can't happen.
- **A restart by roll call can take over ten seconds on a saturated machine,** because it first executes its log again.

One more run was inconclusive. Both failures of the second check were repeated, and passed.

## What was run

| Commit | | Runs | Passed | Acknowledged | Lost |
|---|---|---|---|---|---|
| 9127a0e | The lab | 47 | 47 | 97,660,147 | 0 |
| | Batches | 3 | 1 | 6,070,371 | 0 |
| c26f526 | The lab: 37 runs with three replicas, 65 with five, 33 with seven | 135 | 133 | 415,588,022 | 0 |
| | Batches | 9 | 2 | 16,524,381 | 0 |
| | Five separate machines | 2 | 2 | 56,476,950 | 0 |
| d83143f | The lab | 130 | 129 | 381,667,836 | 0 |
| | Batches | 9 | 2 | 16,620,112 | 0 |
| | Five separate machines | 2 | 2 | 56,008,774 | 0 |

A rehearsal, on five commits from ac306e1 to 0a8825e, added 88 lab runs, 17 of batches and one on separate machines. None lost a write.

**The lab** ran on eight-core machines: everything in `scenarios/hostile/`, with old seeds and new, and again with three
times the retries and 1 MiB of history in memory; `amnesia`, `chaos`, `power-cut`, `stale-images`, `zombie`, `overload`,
`thin-links`, `moving-target`, `second-failure`, and the `failover`, `rolling` and `follower` ones at their full load; and `site-fire`
with 2 GB. Scripts that count to five were rewritten for three and seven. These were written for the check, at all three sizes:

- A roll call beside old images, and then a power cut, a kill, a partition or a freeze while those copy.
- Replicas frozen or cut off for longer than history lasts, with and without a rest between.
- Sixty freezes of 15 to 900 ms, to make clients send again early.
- A retry for every transfer, on disks that are slow, hung, rotten or behind.
- A follower that returns under overload, and primaries struck while it catches up. A primary rested in 19 runs at c26f526.
- Rebuilds of five million accounts, cut short by power cuts from their first half second on.

**The separate machines** had four cores each, in three sites, at 120,000 transfers a second. They ran the second check's two
schedules. The times of the one with old images had not been kept, so it was rebuilt from that page, with images of the same
36 s. That check's second client ran beside them, with stock gRPC, JSON and gRPC-Web, wrong credentials and garbage.

**Batches** are that client and its checker, extended with the Go client: calls of up to 12 operations, a third of them old
ids, for 150 s against 3, 5 or 7 replicas that keep 12 s of history. Replicas were frozen for up to 17 s, killed, wiped and put
back from images. In two runs of nine, 3,000 more connections left requests unfinished or answers unread. The checker can fail:
on a falsified record twelve kinds of rule fired, and it caught a server built without the guard against late copies.
Neither these nor the new scenarios are in the repository.

## The promises

They come from the README, [guarantees](../../docs/guarantees.md), [api](../../docs/api.md), [runbooks](../../docs/runbooks.md),
[protocol](../../docs/protocol.md), [rebuild](../../docs/rebuild.md) and [sizing](../../docs/sizing.md). Counts are of c26f526 alone.

| Promise | Covered | Result |
|---|---|---|
| P1. A receipt keeps its position, outcome and time, while at most f disks have forgotten. Any number may be lost in turn. | 472 million receipts, against 677 final logs | Kept; one run inconclusive |
| P2. One order. A balance or look-up reflects every earlier acknowledgement. | 3.0 billion records; 47 million reads | Kept |
| No retained id runs twice, whichever replica answers the retry. Another body is a conflict. | Every operation; 1.1 million old retries in batches | Kept |
| Sending again within the window is always safe. After a conflict, nothing moved. | 1.07 million ids that ran again after they had expired | **Broken by 28 of them** |
| An operation's first sending runs once, even if the client resends it early or a replica sleeps on it. | 10.5 million, of which 5,936 came back as duplicates | Kept |
| A batch keeps its order. Outcomes follow the documented order. | 2.5 million batches; every operation replayed | Kept; broken in the rehearsal |
| "Refused" means that nothing committed. The Go client's errors are either refused or unknown. | Every position; 14,865 and 43,881 calls in batches | Kept |
| A tail has no gaps, and shows only what is committed. | 7.4 million pages | Kept |
| Only retention removes history. An age is a floor. | 771 expiries; the youngest id to run again was 40.3 s of 40 | Kept |
| P3. A blank or old disk neither votes nor acknowledges until it has caught up. A view has one primary. | 292 wipes; 36 million calls that would have needed a recovering replica | Kept |
| P4. With no quorum, writes are refused or delayed. Old images and stragglers stall. | 7.1 million calls | Kept |
| Rot is not served. Full or hung disks, twins and late messages do no harm. | `hostile/bad-disks`, `zombie`, `chaos` | Kept |
| A roll call resumes with three current disks, while old images copy. | `stale-images`; separate machines | Kept |
| A role allows only its calls. An invalid request commits nothing. Garbage harms nobody. | 104,250 and 10,996 calls | Kept |
| Clients that hoard memory are cut off, and others are served. It costs 512 MiB. | 44,237 connections | Kept, but **a replica grew from 0.2 to 2.1 GiB**. At 9127a0e it was 1.4. |
| A primary holds office over a long round trip. | `hostile/far-quorum` at 200 and 300 ms | Kept |
| P5. Writes resume within ten seconds of health, with no operator. | 620 healthy periods | **One was late** |
| P5. Every replica regains its vote. | Every run | Kept |

## The second check's failures

**Old images on separate machines.** After the power cut of all five there was a primary in 1.4 s in the rehearsal, 4.5 s at
d83143f and 3.3 s at c26f526, each time before the two old disks voted. It had been over 10 s.

**`hostile/crowd` on eight cores** passed all eight runs, four of them with the seed that had failed. The longest gap was 1.5 s. The machine
is still saturated: p99 is the 10 s deadline before any fault, and both of the scenario's targets are missed.

## Failures

**An answered retry ran again. Open, as a stated limit.** A Go client sends an old id again, to a replica that is frozen. It
moves on, and another replica says "duplicate" or "id conflict". The id expires. The first replica wakes and passes on its
copy, which runs as new. The guard against late copies refuses only one that has slept through *all* of history, so the safe
window is the retention less the longest freeze. Most had been sent in an id's last second, or frozen for nearly 12 s; one
was sent at 1.0 s and ran 11.9 s later. It happened 28 times at c26f526 and 18 at d83143f, in seven runs of nine each time; 8 times at
9127a0e; and in the rehearsal from seed 333 on. The lab's checker allows it. The checker for batches at first saw only the conflicts, and was
made stricter. The guarantees and the API said otherwise, and have been corrected.

**A restart was late, twice. Open at the time; [bookmarks](../bookmarks-shorten-replay.md) came later.** Both times it resumed by itself.

- At d83143f, `stale-images` with seed 1 acknowledged nothing for 10.7 s. The images were not the cause: the current disks took
  3 s to open and 6.5 s to execute their logs since the last checkpoint. The caller also began to rest for a straggler meanwhile. At
  c26f526 the log is read ahead and no rest is earned. The same run on the same machine then had a gap of 7.3 s, and six
  other seeds had 6.3 to 8.4 s. At 9127a0e two seeds had 7.2 and 9.4 s, so the margin is thin. All miss the scenario's own target of 5 s.
- At c26f526, three replicas shared a saturated machine with 10,000 TLS clients, and were offered 200,000 transfers a second. A
  follower was still catching up after 24 s when the primary was killed, so it took a roll call. The restarted replica needed
  2.2 s to open and 7.3 s more to execute its log, and led after 10.7 s. The run was not repeated.

**One run was inconclusive, and the lab failed it.** In `hostile/chaos` with seven replicas and seed 431, at c26f526, the machine
was starved from the start. The lab's log readers begin at whatever is the head when they connect, and missed the first
positions; 335 were never seen before they expired. So the replay stopped there, and a conflict that named one of them was
reported as a breach of P1. The record agrees with that conflict: its operation was sent 47 ms before the time that it names, and
had ended unknown. The rules that need no replay held. The run was not repeated, and the lab is unchanged.

**In the rehearsal, batches lost their order. Fixed.** At ac306e1 it was 26 of 333,000, and more at 1c6a0b9. Each held an id that expired
while the call was under way, and ran after the rest. The guarantees had just been given that exception, and it was
removed instead. The checker excused the case for a few runs of the rehearsal, and never afterwards.

Eight more runs of the rehearsal failed through the check's own mistakes. Someone else reviewed the replacements, found those for the last
two kinds less strict, and asked for the further variants that are named here.

- Three started "whoever is down" when nobody was.
- `hostile/regicide`, rewritten for three, made one replica deaf and another mute, and then waited for a leader.
- One froze a second of three replicas for longer than the 12 s of history, so records expired unseen. It now runs with a rest between
  the freezes, and without one but with 30 s.
- Three never started, with 10,000 connections through the link proxies. They now run with a kill for the partition, and with
  the partition but 4,000 connections.

Of the targets for speed, which are not promises, `site-fire`, `slow-follower` and `overload` also missed some on these small machines.

## Not checked

- At 9127a0e: separate machines, the scenarios of overload and of long freezes, the larger rebuilds, and most of the seeds.
- More than f forgetful disks; the runbook for three lost disks; `ledgerlog verify`; exit codes; interrupted founding; the wrong log
  or slot; renewing a certificate. They rest on the repository's own tests.
- Clocks that jump; a change of retention under load; batches with retention by size; and batches while a disk hangs.
- The times in which a client leaves a replica, the bounds on a primary's rest, and how far an election timeout stretches. Only
  their effect on answers and on P5 was judged.
- More than 4 GB of history, runs of over five minutes, upgrades, and disks that lie about a sync. No history was small enough for Porcupine.

One change to the code followed this check, and was not part of it: 6a3f648, three lines that free a refused request's buffers.
