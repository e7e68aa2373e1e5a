# A start reads only what the first commit needs

**Status: current.**

## The problem

Five replicas with 12 GB of history and ten million accounts were killed under the reference load, on volumes of 3,000 IOPS and 125 MiB/s.
With empty page caches, there was no write for 12 s. The target is 7 s, and the aim 3.

[`bench/cold-start/run`](../bench/cold-start/run) gives each replica such a volume on one machine, and remounts it at each start. The runs of 12 GB used a variant of that script.

## Where the time goes

From the start of the process until it opens its ports, the volume reads at its cap of 131 MB/s. So a start takes its bytes, and the processors hardly matter.
These are from traces of one replica's reads. The first two columns were killed about 20 s into a checkpoint interval of 27 s.

| MB | a5bef346 | Now | Now, killed during a checkpoint | Grows with |
|---|---|---|---|---|
| The checkpoint: 200 of attributes, and balances and deltas | 242 | 242 | 240 | The accounts |
| The log | 137 | 38 | 72 | Before, the time since the checkpoint |
| The id index's filters | 565 | 240 | 270 | Before, all ids. Now, the random ids |
| The segments since the checkpoint, for balances and ids | 104 | 135 | 171 | The time since the checkpoint, up to 190 |
| The runs' headers, and one sample of each run | 5, in 700 serial reads | 5 | 5 | The runs, of which there are at most about 1,000 |
| **Seconds at the cap** | **8.0** | **5.0** | **5.8** | |

The start does not read the segments' tables. The process takes 0.1 s to begin. Confirming the log and the roll call take 0.2 to 0.3 s after the last replica has opened.
Then the log after the bookmark is executed, and clients reconnect. That took 0.3 to 0.8 s, and is bound by IOPS.

**The limit** for this design is the accounts, 15 bits for each random id, and on average half an interval of segments. That is 240 + 205 + 95 MB, or 4.1 s, and 4.8 s just before a checkpoint.
The accounts alone take 1.8 s, so no start that also needs the filters can meet the aim on this volume.

## The changes

**Filters (af962c61).** A start loaded all seven filters of both classes of every run. No new id checks those of old time-ordered ids, and each further filter saves a quarter of what the one before did.
A start now waits only until a new id costs under 0.01 reads, or under twice its final cost. The other useful filters follow in large steps during the roll call, and the rest in small steps.
Filters are loaded in the order of what they save the present ids. That saves 300 MB, or 2.3 s. A log of UUIDv7 ids loads only the newest runs' filters.
Runs are also opened and sampled by up to 32 readers. These volumes have no latency, so that gain was not measured.

**The log (cd1b8350).** A bookmark now records a *settled* entry, and a start scans the log from the file that holds that entry. It reads 40 to 70 MB. The whole log was 137 MB in the run above, and grows until the next checkpoint.
The scrubber verifies the earlier files before anything else, and a read that needs one of their entries verifies them all first.

**Bookmarks (7f069925).** [A kill just after a checkpoint](bugs/storage-unconfirmed-checkpoint-costs-the-bookmarks.md) cost one replica 27 s, and the cluster about 1 s.

## Why a replica may vote before it has verified its settled log

[An earlier entry](bookmarks-shorten-replay.md) rejected skipping all of the log before the bookmark, and rightly. Let an entry be on three disks, of which two are corrupt there.
Those two vote again, and so no longer count as faults. If the third is then wiped, the other two members cannot get the entry, and no quorum can commit the checkpoint that would replace it.

So a start skips only entries that *every* member had stored and executed, as their beacons showed. Each member that has not forgotten since then gets past those entries from its own disk,
by its bookmark or by a log that it has verified. With at most two faults, those members are a quorum that needs no skipped entry, and they can commit a checkpoint.
Corruption there is then like corruption under a running replica: it is never served, and it prompts a checkpoint. No message or rule of the protocol changes. To the protocol, the settled entry is like a checkpoint's.

A start reads the whole log as before in these cases:

- The cluster's version is below 8, or a member has been down since the last checkpoint.
- No bookmark gets execution past the skipped part.
- The part that it has read shows damage, or lacks the settled entry.

The settled entry's roster comes from the protocol and not from execution, whose memory no peer has confirmed at a bookmark.

**What it costs.** A log that is corrupt only in its settled part no longer makes the disk count as blank at the start. The scrubber takes up to 40 s to find that corruption, unless a checkpoint has replaced those entries by then.
The first peer to ask a restarted replica for a skipped entry waits for the whole scan, which is up to 2 s on these volumes.

## Results

These runs alternated, with 12 GB of history, and kills at moments drawn at random. **They shared their 16 cores with CI,** so steady p99 was 92 to 234 ms, and the latencies mean little.
Both builds began on one preload of version 7, and ours finalised the upgrade first. To save memory, 8 GB of old segments and posting lists were links to another disk.
The gap includes 0.1 to 0.2 s for the remount.

| Killed after, s | Build | No write for, s | MB before the ports opened | Failed writes | Failed reads | p99 of calls due in the first second, and the next four, ms |
|---|---|---|---|---|---|---|
| 30.7 | a5bef346 | 69.8 | 880 to 891 | 8 million | over 344,000 | |
| | 1c8b25d9 | 5.5 | 575 to 613 | 8,257 | 0 | 6,881; 5,439 |
| 27.9 | a5bef346 | 8.0 | 914 to 935 | 2,165 | 1,458 | 2,179; 1,090 |
| | 1c8b25d9 | 5.3 | 553 to 578 | 0 | 0 | 3,604; 2,081 |
| 12.9 | a5bef346 | 9.0 | 1,030 to 1,072 | 115,392 | 4,639 | not separated |
| | 1c8b25d9, checked | 5.5 | 619 to 624 | 1,731 | 2,067 | 5,014; 3,703 |

The checked run kept every promise. Our p99 was back to normal 6 to 8 s after the first write.
The first run is no fair figure. Its processes stood still for 6 s and more at a time, and calls failed before the kill too. The likely cause is CI's load, but that was not traced.

**The worst moment still misses the target.** None of these kills fell in the writing of a checkpoint, which takes about 3 s of the 27. Two earlier runs did, and had no write for 7.9 and 7.4 s.
The first met the bug of the bookmarks, and in the second the slowest replica ran under a tracer. The others opened after 5.9 to 6.2 s.

Here a5bef346 takes 8 to 9 s, against 12 on separate machines. So those machines have a cost of about 3 s that these volumes do not show, and our build may have it too.

## At 2 TB

The scale model has the 33,000 segments of 2 TB, in 2 GB. At 2,000 transfers a second on the same volumes, there was no write for 3.30 and 3.31 s, against 3.41 twice for 77cc9c97. On busy cores, one pair took 4.0 s against 3.3.
The accounts are 1.8 s of that. Listing the segments' directory took 0.5 s in a trace, and is the one cost that grows with the segments.

The model does not show the filters. **With random ids, [a start still grows with history](bugs/storage-restart-grows-with-random-ids.md), until the filters fill `index_memory` or reach 2 GiB.** By arithmetic that is 16 s on these volumes, and 1 s on a local SSD.
Such a history also costs a quarter of a read or more for each new id, so 3,000 IOPS could not carry the reference load. With UUIDv7 ids, nothing of the kind applies. No start on real 2 TB was measured.

## What we tried, and got wrong

| | |
|---|---|
| Open at 0.1 reads for each id, and load the rest meanwhile | It opens about 0.3 s sooner. But the log after the bookmark has 100,000 ids or more, and their false reads took longer: two replicas voted 0.4 and 1.1 s after the others. One run. |
| Load filters in the order in which they are chosen | That order allows for a change of ids, so 35 MB of time-ordered filters came before the sixth random ones. |
| At most 256 MiB of filters at a start | Dropped by argument. Execution cannot catch up without the filters, and a job that began without them would hold up the confirmation of the log. |
| A checkpoint every 128 MiB | By arithmetic it saves 0.35 s on average, and 0.7 s at worst. It doubles the checkpoints at the peak too, so the default stays. |
| Store the attributes in columns | At most 40 MB, since the ids are random. Not built. |
| Call the roll before the state is loaded | It would hide 0.3 s. Not built. |

Our first run of a5bef346 took 12.2 s, as on separate machines. But about 3 s of that were our own volumes' flushes and discards on busy cores, so we turned off their write caches.

## What stands in the way

- **The accounts, the filters and the segments** are nine tenths of the bytes. To reach 3 s, accounts would have to be paged in on demand.
- **Some calls still fail.** The load's deadline is 10 s, and the backlog takes about as long as the outage to drain. That drain is bound by IOPS too, at 2,500 to 3,000 reads a second, since look-ups and retries find an empty page cache.
