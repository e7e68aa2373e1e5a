# A rebuild of 2 TB is tested on a generated history, with large memos and a whole real index

**Status: current.**

**The run of 2 TB has not been made yet.** The largest so far had 50 GB. The command is:

```sh
go run ./cmd/ledgerlab run scenarios/rebuild-2tb.toml
```

## The problem

No replica has held 2 TB, and our largest test machine has 32 cores, 100 GB of memory and 50 GB of disk. [The scale model](../scenarios/README.md#the-scale-model)
has the right number of segments, but its copy lasts seconds. It cannot show what grows in an hour, while checkpoints and expiry move the target.

## The options

| | For | Against | |
|---|---|---|---|
| Execute the ordinary script, and store nothing | The usual skew and outcomes | An outcome depends on all earlier transfers, so no segment can be computed alone. | Not built |
| 34 billion ids, of whose index one partition in 32 is kept | The index does its real amount of work. | The file system must fake the pages that compactions read back. The load's ids must all fall in one partition, under a fixed secret. | Not built |
| Memos of 1,024 bytes: 1.9 billion ids, half of them random | The whole index is real, at about 25 GB. | The donors cannot share it: see below. | Built: `time_ordered = false` |
| The same, and all old ids are UUIDv7 | The donors leave the shared index alone. | The rebuilder's index has little to do. | **Chosen** |

## The design

The real state machine opens the accounts. After those comes a *filler*: transfers in pairs, of which the second pays back the first. So the checkpoint's balances stay right, and its
manifest only has to list more segments. All the filler's blocks have one size, so any byte can be computed from its offset. The filler is part of the load's script. Clients therefore retry and look up
its ids, and the checker replays it as it does any preload. A test has the product's own `Verify` execute such a history.

Each segment's file is a stub, with the real table of chunk hashes, and one byte for each chunk. A write must match the chunk's CRC. It goes to the ring, and then sets that byte. A chunk without the byte reads as zeros.
All of this is in `internal/testing/lab/generated`, which only `ledgerlab` links.

| Real | Not real |
|---|---|
| Five replicas, 10 million accounts, and 120,000 transfers a second with half the ids random and memos of 32 bytes | Old transfers have memos of 1,024 bytes and UUIDv7 ids. So the index gets an eighteenth of the ids, of the cheap kind. **The run says nothing of an index of 34 billion ids,** which may well limit a real copy. |
| About 30,000 segments of 64 MiB. Every byte is hashed by its donor, sent over TLS, and hashed again. | Links are loopback, with no delay and no cap. |
| The rebuilder writes and syncs every byte, and makes and renames a file for each segment. | Those bytes overwrite a ring of 1 GiB. Reads of old segments cost about 1.5 s of a processor for each GB, and no disk. Free space and the ballast are made up. |
| The rebuilder's whole index, on the disk | The donors' indexes are in `/dev/shm`. |
| Logs, checkpoints, expiry, thinning and scrubbing. Each replica writes and syncs its own new segments. | Equal new segments then become links to one copy, and half of those copies are in `/dev/shm`. Creating a posting list fails for lack of space, since those would take some 30 GB. |
| The checker checks every answer, every final balance, and every new record on every replica. | Of the old records it reads one in each of the rebuilder's segments, and those that the load asks for. |

## Measurements

All are from a busy machine with one shared disk. All passed the checker, but for the two trials of the donors' index, which were not checked.

**50 GB at the full load,** on 16 cores, with half the old ids random. The preload took 22 s. The rebuilder voted after 126 s, while 5.3 million operations expired, and no write was refused.
The copy backed off often. Its p99 was 126 ms, and 141 ms before the wipe.

| Copied | 10% | 30% | 50% | 70% | 90% | Votes |
|---|---|---|---|---|---|---|
| Seconds | 16 | 44 | 72 | 96 | 119 | 126 |
| Processor seconds for each GB | 4.7 | 4.5 | 5.1 | 5.0 | 5.7 | 5.4 |
| Peak memory, GB | 1.36 | 1.36 | 1.37 | 1.59 | 1.59 | 1.59 |

**2 GB against real files,** on four cores, at 20,000 transfers a second on 200,000 accounts. The first two rows ran alternately.

| | Votes after, s | Rebuilder's processor seconds for each GB | Its memory, MB | p99, ms |
|---|---|---|---|---|
| Generated | 10.9, 13.1, 11.1 | 3.8, 4.2, 3.9 | 298, 289, 323 | 130, 137, 84 |
| The same bytes as files, and the ordinary binary (`stored`) | 11.5, 9.8, 12.0 | 3.8, 3.5, 4.1 | 306, 308, 309 | 92, 69, 84 |
| An ordinary preload, with memos of 32 bytes | 12.2 | 6.2 | 857 | 69 |

So generating changes the median time by 4%, which is less than the noise, and may worsen p99. The large memos do flatter the rebuilder's processor time and memory.

**30,000 segments of 64 KiB,** on four cores at 2,000 transfers a second, were copied at an even pace: 23% after 20 s, 53% after 43 s and 95% after 76 s.

**With kills.** In a copy of 2 GB the rebuilder was killed at 30%, and a donor at 40%. The copy resumed from its stubs, and fetched 1% more than was retained.

## What 2 TB should need

These are extrapolations. The preload should take 3 to 6 minutes, and the final reads and the check about 10. The copy takes 56 minutes at 600 MB/s.

| GB | However short the copy | For each hour of load | After an hour |
|---|---|---|---|
| Memory | 49: the shared index 23, what donors rewrite of it 12, the processes 14 | 43: the donors' indexes 24, new segments 13, the recording 6 | 92 |
| Disk | 29: the rebuilder's index 24; logs, checkpoints and the ring 5 | 19: that index 6, new segments 13 | 48 |

So that machine has room for about 50 minutes of load, and the copy must reach about 650 MB/s. **No copy under load has averaged that on our disks:** the one above made 400 MB/s, which would take 83 minutes.
The lab then cuts the load when 5 GB are left, lets the copy end, and fails the run. `skipped_writes` takes a slow disk out of the way, and the report says so.

## What failed

- **Sharing an index of random ids.** We guessed that with three bytes of memory for each id the donors would leave it alone. In a trial at 1/400 of the size, each rewrote three quarters of it in the equal of an hour.
  At full size that is 80 GB more. With UUIDv7, at 1/100, they rewrote a fifth, nearly all at the start. We expect less at full size, where one compaction's 64 runs are a smaller share. If it is a fifth there too, add 6 GB of memory.
- **A ring that grew as it was written.** The copy of 2 GB took 11.7 to 12.8 s, against 8.3 to 9.9 s with files, and 38% of the rebuilder's profile was the ring's writes. The ring now gets its size first, as a download's file does.

## What may not scale in the product

These come from reading the code, and none was timed. Nothing that we read is quadratic in one checkpoint's segments.

- Each checkpoint writes a manifest of all segments, about 1.5 MB. A rebuilder fetches and plans each anew, in `BeginInstall`, under the lock that writers of history need.
- `blob.Store.Collect` lists the directory and parses every name, after each checkpoint and each new target.
- `Store.InstallBytes` walks all the target's segments twice, whenever the disk's footprint is measured during a copy.
- `blob.Store.MarkDamaged`, and each repair, copy the whole set of marks. That is quadratic if thousands of segments are damaged.
- With 20,000 open files and the default `max_connections`, only a small share of the segments can stay open, so most look-ups of old ids open a file.
- Posting lists are made only after the vote, in a fifth of the time. A rebuilt replica reads all 2 TB again for them, and refuses long statements meanwhile.
