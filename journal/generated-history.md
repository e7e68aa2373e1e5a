# A rebuild of 2 TB is tested on a generated history, with large memos and a whole real index

**Status: current.** [A later entry](bursts-in-a-long-copy.md) traces the suspects below.

**A wiped replica copied 2 TB under the reference load, and voted after 38 minutes.** No write was lost, but [latency missed its aim](#the-run-of-2-tb).
[A second run](figures-at-full-size.md#the-rebuild-of-2-tb) took 25 minutes, and failed no call. The command is:

```sh
go run ./cmd/ledgerlab run scenarios/rebuild-2tb.toml
```

## The problem

No replica had held 2 TB, and our largest test machine has 32 cores, 100 GB of memory and 50 GB of disk. [The scale model](../scenarios/README.md#the-scale-model)
has the right number of segments, but its copy lasts seconds. It cannot show what grows in an hour, while checkpoints and expiry move the target.

## The options

| | For | Against | |
|---|---|---|---|
| Execute the ordinary script, and store nothing | The usual skew and outcomes | An outcome depends on all earlier transfers, so no segment can be computed alone. | Not built |
| 34 billion ids, of whose index one partition in 32 is kept | The index does its real amount of work. | The file system must fake the pages that compactions read back. The load's ids must all fall in one partition, under a fixed secret. | Not built |
| Memos of 1,024 bytes: 1.9 billion ids, half of them random | The whole index is real, at about 25 GB. | The donors cannot share it: see below. | Built: `time_ordered = false` |
| The same, and all old ids are UUIDv7 | The donors rewrite less of the shared index. | The rebuilder's index has little to do. | **Chosen** |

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

## Smaller runs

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

## The run of 2 TB

There was one run, at 88c03a82, on 22 cores of a machine with 32 cores, 125 GB of memory and one disk. **The machine was not idle:** builds and other tests used the other cores, the same disk, and up to 30 GB of the memory.
No second replica was killed in this run. The history had 1.91 billion operations in 29,792 segments, and took 248 s to generate. The final reads and the check took under a quarter of an hour.

| | Result | Aim |
|---|---|---|
| Writes acknowledged; lost; violations | 285,597,071; 0; 0 | none lost |
| Votes after | 2,275 s, which is 880 MB/s | 600 MB/s |
| Bytes copied, for each byte retained | 1.0005 | at most 1.1 |
| Operations that expired meanwhile | 15.3 million | some |
| p50 before, during and after the rebuild | 4.8, 15 and 3.8 ms | |
| p99 | 21, **98** and 12 ms | 15 ms: **missed** |
| Writes refused during the rebuild | **1.4 million,** or 0.5% | |
| The longest gap | 1.5 s | |

| Copied | 10% | 20% | 30% | 40% | 50% | 60% | 70% | 80% | 90% | Votes |
|---|---|---|---|---|---|---|---|---|---|---|
| Seconds | 235 | 425 | 649 | 850 | 1,076 | 1,309 | 1,566 | 1,796 | 2,018 | 2,275 |
| Processor seconds for each GB | 3.8 | 3.5 | 3.9 | 5.0 | 5.7 | 6.0 | 6.2 | 6.0 | 5.7 | 5.9 |
| Peak memory, GB | 2.0 | 2.5 | 2.8 | 2.8 | 2.8 | 2.8 | 2.8 | 2.8 | 2.9 | 2.9 |

So memory is level, and the second half took 11% longer than the first. Processor time for each GB rose by half near the middle, and then stayed level. We did not profile that step. The index begins to merge runs once it has several hundred, which is the likely cause.

**What bound it.** The latency guard held the copy back in a third of the samples. At 4% of the copy, the rebuilder's four cores spent 17% on SHA-256, 7% on decryption, 7% on copying and clearing memory, and 14% on switching threads. The generated file system took about a tenth.
The replicas logged 91 slow steps, all but one of them writes of the log or searches for retries. They fell in three bursts, and so did every sample below 100,000 writes a second.
In the second burst another program wrote several GB, and in the third memory had nearly run out. We do not know what caused the first. **The run cannot say how much of the p99 is the product's own.**

**The machine nearly ran out of memory, and we intervened twice.** We had expected 92 GB after an hour, but `/dev/shm` alone held 70 GB after 16 minutes, and over 90 at the end, counting swap.
At 44% of the copy we deleted the wiped replica's old index, which the lab had left there. The lab now does that itself. From 90% on, we paged 12 GB of the donors' old index files out to swap. The load was never cut.

## What failed

- **Sharing an index of random ids.** We guessed that with three bytes of memory for each id the donors would leave it alone. In a trial at 1/400 of the size, each rewrote three quarters of it in the equal of an hour.
  At full size that is 80 GB more.
- **Expecting donors to leave an index of UUIDv7 ids alone.** At 1/100 they rewrote a fifth, nearly all at the start. At full size each wrote 0.65 GB of index a minute, without pause, mostly by merging old runs. We did not trace which rule of compaction asked for that.
- **A ring that grew as it was written.** The copy of 2 GB took 11.7 to 12.8 s, against 8.3 to 9.9 s with files, and 38% of the rebuilder's profile was the ring's writes. The ring now gets its size first, as a download's file does.

## What may not scale in the product

These come from reading the code. None was timed, and none showed in the one profile that we took. Nothing that we read is quadratic in one checkpoint's segments.

- Each checkpoint writes a manifest of all segments, about 1.5 MB. A rebuilder fetches and plans each anew, in `BeginInstall`, under the lock that writers of history need.
- `blob.Store.Collect` lists the directory and parses every name, after each checkpoint and each new target.
- `Store.InstallBytes` walks all the target's segments twice, whenever the disk's footprint is measured during a copy.
- `blob.Store.MarkDamaged`, and each repair, copy the whole set of marks. That is quadratic if thousands of segments are damaged.
- With 20,000 open files and the default `max_connections`, only a small share of the segments can stay open, so most look-ups of old ids open a file.
- Posting lists are made only after the vote, in a fifth of the time. A rebuilt replica reads all 2 TB again for them, and refuses long statements meanwhile.
