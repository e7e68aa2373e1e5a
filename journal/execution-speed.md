# The speed of execution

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

## What limits it now

At `peak`, execution is busy for less than half of the time, and waits for previews, which wait for the disk. Five
replicas share it, and a read there takes 1 to 10 ms behind their writes. That is why `peak` held its rate but
missed its p99 of 50 ms. `peak-random` held 500,000/s at a p99 of 25 ms.

| History, random ids | Offered and held | p99 | Peak memory of a replica | |
|---|---|---|---|---|
| the accounts alone | 500,000/s for 30 s | 25 ms | 2.1 GB | `59ea6ad`, with timers added |
| 20 GB, 347 million ids, shared by hard link | 400,000/s for 60 s | 18 ms | 3.3 GB | `471e0f8` |

These are the scenarios' fixed rates, not capacities, and none of these runs recorded a history for the checker.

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
log, and 5.7 s at worst from the start to the vote. Replay has no previews, and a full checkpoint interval of it would take
longer than that run's did; `checkpoint_interval` is the remedy.

## Not tried

Prefetch instructions, which need assembly, might hide part of the 200 ns. One cache line for both terms and balance would
save one miss of three, but would make snapshots dearer. Neither is what limits the rate.
