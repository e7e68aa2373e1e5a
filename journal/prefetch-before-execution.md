# Ids and accounts are prefetched while an entry replicates

**Status: partly superseded.** Restarts are now shortened by [bookmarks](bookmarks-shorten-replay.md). The rule of 24 runs was
replaced by [compaction by need](less-write-amplification.md). The prefetch now [leaves its reads to a hedged search](no-payment-waits-for-anothers-read.md).

Execution is serial, so each read of the disk during execution delays every client. A replica now searches for an entry's ids and
accounts while the entry is still replicating. This entry also has the other changes that brought execution to a million transfers
a second.

**Older words on this page,** and what they mean:

- a *merge*: a compaction
- a *preview*: a prefetch
- the primary's *rest*: the catch-up throttle
- the *screen*: the duplicate pre-check
- the index's *table*: its memtable
- an account's *terms*: its fixed attributes

## The problem

Execution is the one serial path: at a million transfers a second it has a microsecond for each, and any pause
in it is a pause for every client. The first version took 550 ns an operation with time-ordered ids and 910 with
random ones, in a benchmark whose retries were all recent. Real retries are of any age, and one that is older than
memory waits for three reads in a row.

All figures are for ten million accounts, Zipf 1.1, on a 32-core virtual machine with one disk that was busy with
other work (load average 25 to 110). Each is a single run. Trust the large differences only.

## What was done

| Change | Before | After |
|---|---|---|
| **Preview**: search for an entry's ids while it replicates; execution searches only what is newer (`1cfb122`) | `peak`: 568,000/s | 806,000/s |
| Resolve accounts 32 operations ahead, not a group ahead; huge pages (`b91c7ca`) | `BenchmarkApply`: 640 ns | 410 ns |
| Share a preview among goroutines, in passes of up to 2 MiB (`5fe7e1f`, `59ea6ad`) | `peak`: 880,000/s, p99 412 ms | 999,000/s, the offered rate; p99 97 ms |

With previews, `BenchmarkApply` spends 410 ns (time-ordered) or 470 ns (random) an operation on the serial path in
batches of 4,000, and 540 or 600 ns in batches of 10. Inside a replica at `peak` it is about 500 ns. About 200 of
those are the accounts' cache misses.

The first plan was to split each call of Apply among goroutines. Previews were chosen instead, because they also
take the disk out of a commit's *latency*: in `steady`, execution waits for them for 2 ms in each second.

## What limited it then

At `peak`, execution was busy for less than half of the time, and waited for previews, which waited for the disk. Five
replicas share it, and a read there takes 1 to 10 ms behind their writes. That is why `peak` held its rate but
missed its p99 of 50 ms. `peak-random` held 500,000/s at a p99 of 25 ms.

| History, random ids | Offered and held | p99 | Peak memory of a replica | |
|---|---|---|---|---|
| the accounts alone | 500,000/s for 30 s | 25 ms | 2.1 GB | `59ea6ad`, with timers added |
| 20 GB, 347 million ids, shared by hard link | 400,000/s for 60 s | 18 ms | 3.3 GB | `471e0f8` |

These are the scenarios' fixed rates, not capacities, and none of these runs recorded a history for the checker.

## The second round

We had blamed the disk alone. With no retries and no look-ups, p99 was still 82 ms: on a quiet 32-core machine the lane was
busy for 77% of the time, so a pause of 30 ms took 100 to work off. The figures here are from timers that were not committed,
in single runs of 12 to 70 s.

| Change | How we knew | After |
|---|---|---|
| Old retries are answered before the log ([duplicate-pre-check.md](duplicate-pre-check.md)) | 20,000 reads a second | 8,300 |
| Previews find the accounts too, from a table that needs no lock (5c2aa1a) | a third of execution's time in a profile | lane busy 89% → 55%, with the row above and the one below |
| Runs of time-ordered ids are not merged until there are 24 (32a05b5) | the index's lane was 74% busy, to save probes that such ids never make | 30% |
| Ids are added to the index beside its readers (600ecff) | in `overload`, executing took 67% of the time but 20% of a processor | 25% |

What then remained of the tail was in the first six seconds, while the heap grew from 0.6 to 1.8 GB on untouched memory.
Pacing the collector (57791e0) removed that.

**Measured and left alone.** Writing over old files instead of making new ones would save the disk 0.05 s a GB in writes and
0.25 s in discards, of about 0.7: a tenth of its time at `peak`. Twelve processors instead of six left p50 as it was, for
another core.

**The needless view change.** It comes only when the shared disk is far behind. A primary now logs why it leaves office, and
in `overload` it "could not execute" for 0.8 s, and handed over to a follower that had got a few entries further before it
stuck on the same disk. The successor must now have executed all that the primary is stuck on (bea3ad3; script `all-stuck`).
That is not a whole cure: one of the three runs below still handed over for that reason. The old code logged no reason, so that
its changes had the same cause is an inference.

### Where it stands

**The result depends on the disk.** Five replicas at `peak` write 810 MB/s to it.

On machines whose disk kept up, with timers added: 1,000,000/s for 70 s at p50 5.2 and p99 19.6 (*unchecked*), and `peak-random`
at p99 11.4 for 20 s (*unchecked*). One checked run of 60 s kept every commit under 45 ms for 56 s; then the disk slowed, and it ended at
982,000/s with p99 416. Another, of 4ea0b61 without timers, on a machine with other work, met the target: 1,000,000/s at 9.7 / 45.1.

The side-by-side runs fell on a machine whose host was busy, and whose disk fell to about 330 MB/s for many seconds at a time.
All were checked and at full length. The new code is 4ea0b61.

| | Transfers a second | p50 / p99, ms | View changes | Memory, GB |
|---|---|---|---|---|
| `peak`, 1bb14bc | 684,000; 631,000 | 81 / 1,122; 131 / 762 | 1; 1 | 2.5 |
| `peak`, new | 814,000; 727,000; 696,000 | 29 / 971; 26 / 1,028; 117 / 750 | 0; 0; 1 | 2.4 |
| `peak-20g`, new | 609,000 of 800,000 | 42 / 1,925 | 0 | 3.4 |
| `peak-random-20g`, new | 380,000 of 400,000 | 32 / 2,114 | 0 | 3.5 |

All of these miss. The second old run also broke P5: several replicas gave no final log. The new ones broke no promise.

| `capacity` on that machine, one run each | 4 GB | 20 GB (*unchecked*) |
|---|---|---|
| time-ordered ids | 763,000/s; 2.3 GB | 874,000/s; 3.0 GB |
| random ids | 634,000/s; 2.2 GB | 564,000/s; 3.0 GB |

The noise there is larger than the effect of history, and there was no time for the empty log.

**`overload` still misses**: 678,000/s of a capacity of 1,235,000, and 707,000 of 1,149,000 on another machine, where 1bb14bc
gave 509,000 of 989,000 (one run each, *unchecked*). The screen's reads and the log share the disk, and the load generator
takes about as much processor as the five replicas. It also fell behind at times, so refusals reached a second at p99.

## Wrong guesses

**"Resolve the whole group, then execute it."** The lines fetched for 1,500 operations had left the nearest caches by
the time they were used, and were missed twice.

**"Memory is free until it runs out."** In this machine the first touch of fresh memory costs 4 to 14 ms a MiB. A new
slab for the open segment paused execution for 2 ms, fourteen times a second; and a fresh table in the id index
paused it for 400 ms at the end of the first segment after every start, which cost the primary its view. All such memory is now
touched ahead of need, off the serial path (`03e608d`, `c410ae2`). Only accounts that outgrow what a start reserved still pay.

**"An index that is ahead of the store is harmless."** It is correct, but after a power cut its files held the very ids
that were being executed again, so each passed the filter and cost a read. An independent check on five separate
machines found replay running at 50,000 operations a second, slower than the live load, and 31 s without a commit. Such files
are now dropped when replay reaches them, and are not merged with older ones until a checkpoint is durable (`bfe7a53`).

**"The previous checkpoint is a spare."** The two share their accounts' terms, which are nine tenths of the bytes. The same
check flipped one bit there, and the replica restarted blank. It now keeps its log and has the part repaired (`03e608d`).

## Restart

The full-size `power-cut` scenario broke its limit of 10 s: 5.2 s to open and 5 s to replay. Opening now touches memory and
fills the accounts' table on four cores, reads parts ahead, and opens the index meanwhile (`1aa6406`, `c410ae2`).
The scenario then passed, with five replicas restarting at once on one machine: 1.5 s to open the store, up to 1 s for the
log, and 5.7 s at worst from the start to the vote. A full checkpoint interval would take longer than
that run's replay did; `checkpoint_interval` is the remedy.

An independent check then met the limit again: on one eight-core machine, `stale-images` took 10.5 s to its first write, of
which 6.5 were replay. Replay read the log, searched for ids and executed in turn, on one lane. The first two now run ahead
on the previews' lane. On eight faster cores the time from an open store to a primary went from 3.2 s to 2.3, one run each.
Another 0.6 s was the primary [resting for stragglers](client-backpressure-and-catch-up-throttle.md) in return for its own replay, which it no longer does.

## Not tried

Prefetch instructions, which need assembly, might hide part of the 200 ns. One cache line for both terms and balance would
save one miss of three, but would make snapshots dearer. Neither is what limits the rate.
