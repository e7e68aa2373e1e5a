# The fourth check of the promises

**Status: superseded.** [The fifth check](fifth-promise-check.md) followed it.

**Older words on this page,** and what they mean:

- *abridged*: in short form, with ordinals in place of account ids
- *darkness*: a power cut of all replicas
- a *hoarder*: a client that holds much memory
- the primary's *rest*: the catch-up throttle
- *rot*: corruption
- a *starved* index: an index with too little memory for its filters

---

Much changed after [the third check](third-promise-check.md), so someone who wrote none of the code listed the promises
afresh, recorded clients under load and faults, and held the record against each. The whole check ran on 99f1259, found two
breaches of P5, and ran again on **385bb1e**, after both had been worked on.

**No run lost an acknowledged write or gave a wrong answer. At 385bb1e no promise was broken.** But the scenario that found one
of those breaches stopped there at a faulty step of its own, so that fix was checked by a replacement, and its margin is thin.

## What was run

| Commit | | Runs | Passed | Acknowledged | Lost |
|---|---|---|---|---|---|
| 385bb1e | The lab: 32 runs with three replicas, 49 with five, 36 with seven | 117 | 115 | 372,134,549 | 0 |
| | Batches | 24 | 24 | 60,451,333 | 0 |
| | Five separate machines | 3 | 3 | 77,474,731 | 0 |
| 99f1259 | The lab | 122 | 116 | 376,728,748 | 0 |
| | Batches | 21 | 20 | 47,481,811 | 0 |
| | Five separate machines | 3 | 3 | 77,716,424 | 0 |

A rehearsal, from b3b375b to 4b7241b, added 34 lab runs, seven of batches and two on separate machines. None lost a write.

**The lab** ran on eight-core machines: all of `scenarios/hostile/`, with old seeds and new, and at three sizes but for `crowd` and
`far-quorum`; `amnesia`, `chaos`, `power-cut`, `worst-restart`, `stale-images`, `zombie`, `overload`, `thin-links`, `moving-target`,
`second-failure`, `lose-site`, `failover`, `failover-stall` and the `rolling` ones at full load; `site-fire` and `rebuild-uncapped` with
2 GB; and three of the third check's own. These were new, at all three sizes:

- 27 power cuts at random moments, also during restarts. Others with rot in bookmarks, segments, logs and indexes, and with old
  images. Each ran with an ample index, and with one so short of memory that the disk held execution to a few thousand a second.
- Thirty seconds of darkness with ten million accounts.
- Copies, with long memos and with none, cut short by power cuts and a frozen follower. The rebuilt then served as donors.
- Each site frozen for 0.15 to 5 s, while history lasted 8 s.
- 900,000 transfers a second with faults, and again over a long round trip. From ten seconds after each, nothing may be refused.

**The separate machines** had four cores each, in three sites, at 120,000 transfers a second. They ran the second check's two
schedules, as nearly as their times are known, and a third: two sites frozen in turn, and then 30 s of darkness with ten million
accounts. A second client ran beside them, with stock gRPC, JSON and gRPC-Web, wrong credentials and garbage.

**Batches** have a client and a checker that share no code with the lab. Nine runs were the third check's, unchanged. The rest were new,
and had replicas frozen, killed and wiped throughout:

- Hundreds of accounts a second named before, during and after their opening; retries changed in one account alone; and the log's abridged form sent by a client.
- 400 squatters for each replica's 300 connections, while a client's certificate and replicas' were revoked.
- Bursts of 240 callers with 1,500 transfers a call, against replicas on one processor each.

**The checkers can fail.** On falsified records, 11 to 14 kinds of rule fired in every run of batches. Servers were also built to ignore the
horizon, to compare retries without the credited account, to keep revoked connections open, and to forget ids at a bookmark. Each
was caught. The new scenarios and the second checker are not in the repository.

## The promises

They come from the README, [guarantees](../../docs/guarantees.md), [api](../../docs/api.md), [runbooks](../../docs/runbooks.md),
[storage](../../docs/storage.md) and [sizing](../../docs/sizing.md). Counts are of 385bb1e alone.

| Promise | Covered | Result |
|---|---|---|
| P1. A receipt keeps its position, outcome and time, while at most f disks have forgotten. | 510 million receipts | Kept |
| P2. One order. A balance or look-up reflects every earlier acknowledgement. | 3.0 billion records; 42 million reads | Kept |
| No retained id runs twice. Another body is a conflict, whichever form the log holds. | Every operation; 483,016 retries and 65,448 conflicts across forms | Kept |
| A Go call takes effect at most once, and only where its receipt says, however late a copy comes. | 353 million operations; 1.7 million ids that expired and ran again | Kept |
| A batch keeps its order. Outcomes follow the documented order. | 23 million pairs; 303,083 transfers with an account opened during the call | Kept |
| "Refused" means that nothing committed. Refusals end when overload does. | 162 million refusals; nine runs with a calm afterwards | Kept |
| A tail has no gaps, and shows only what is committed. | 11 million pages | Kept |
| Only retention removes history, and an eighth later than the limit. | 570 expiries; the youngest id to run again was 13.5 s of 12 | Kept |
| P3. A blank or old disk neither votes nor acknowledges until it has caught up. | 183 wipes; 22 million calls that would have needed it | Kept |
| P4. With no quorum, writes are refused or delayed. | 13 million calls | Kept |
| A bookmark is only a hint. Rot is not served. `ledgerlog verify` finds a stopped replica sound. | 7,123 rotten bookmarks; 250 directories, none from a run with rot | Kept |
| A role allows only its calls. An invalid request commits nothing. | 232,061 and 74,845 calls | Kept |
| A revoked certificate is cut off within seconds. A revoked replica counts as failed, and returns when renewed. | Three clients, last served within 0.8 s; six replicas | Kept |
| A certificate can't keep others from connecting. | 334 new connections beside the squatters, with no fault under way | Kept |
| Hoarders are cut off, and cost about 512 MiB. | 51,828 connections | About: the peak was 733 MiB, against 161 to 304 without |
| P5. Writes resume within ten seconds of health, and every replica regains its vote. | 698 healthy periods | Kept; **broken at 99f1259** |

After 30 s of darkness with ten million accounts, all five separate machines voted within 2.9 s of starting. Seven replicas on one machine had a primary in 3.4 s.

## The third check's failures

All were repeated unchanged, and passed on both commits. In the nine runs of batches no answered retry ran again. `stale-images` with seed 1 had
a gap of 1.7 s, where it had been 10.7. Three replicas with 10,000 clients and seed 412 had 0.8 s. `hostile/chaos` with seven and seed 431 was conclusive.

## Failures

**With a starved index, a restart was late.** Seven replicas shared one disk, with 0.6 bytes of index memory for each id where sizing asks for 2.
They always resumed by themselves. With an ample index the same faults passed.

- At 4b7241b, writes waited 13 and 17 s after power cuts, while the log since the last bookmark or checkpoint was executed. 99f1259 bounds that by time.
- At 99f1259 the same run failed again, with waits of 16 and 12 s, both after every index had rotted. The fix's author repeated it on busy cores, and saw
  a gap of 61 s and a replica that had no vote after two minutes. [The log had outrun execution](../admission-control-by-queueing-delay.md#later-the-log-must-not-outrun-execution), which 385bb1e addresses.
- At 385bb1e it was run twice, and both stopped at the faulty step that is described below. With that step replaced, and the same seed and order,
  three runs passed. Their longest gaps, which include the time without power, were 6.4, 7.0 and 10.8 s.
  The replacement can see the fault: on 99f1259, the two of four runs that finished broke P5, and the two that were cut short had shown silences of 14 and 22 s.

**On one processor, a burst stopped writes for 16 s. Fixed.** At 99f1259, five replicas lost touch with each other after a two-second burst. The
checker passed that run, for it had no rule on gaps; it was given one. Two of five repeats, made to find the cause, then failed, with 10.9 and 13.1 s. Stack dumps showed
the index's readers keeping the processor from the network. They now yield. At 385bb1e four runs of that seed had gaps of 3.7 s at most.

**The check's own mistakes.** Someone else reviewed each kind of replacement, and found it as strict.

- A step that rots bookmarks found none to rot, since each checkpoint drops them. That failed five runs of the rehearsal, five at 99f1259 after it had been
  moved, and the two at 385bb1e. In its place a separate process now flips a bit in every bookmark, or in two of five, as it is written.
- The first two runs of the new batches failed. An invalid batch held an opening that sound calls also sent, and a read that outlasted
  a deadline of 10 ms or less was taken for a refusal.

Of the targets for speed, which are not promises, `overload`, `hostile/crowd`, `site-fire` and `rebuild-uncapped` missed some on these small
machines. In `rolling-restart` one call of 4.3 million ended unknown, against a target of none; at 99f1259 none did.

## Not checked

- More than f forgetful disks; the runbook for three lost disks; exit codes; interrupted founding; the wrong log or slot; memos that
  imitate the log's frames; a horizon named by another client than Go's. They rest on the repository's own tests.
- Clocks that jump, and a change of retention under load.
- The times in which a client leaves a replica, the bounds on a primary's rest, and latency under overload. Only their effect on answers and on P5 was judged.
- Rot in every index with more than 200 MB of history. The wait grows with history, as the guarantees now say.
- More than 4 GB of history, runs of over six minutes, upgrades, and disks that lie about a sync. No history was small enough for Porcupine.
