# Bookmarks let a restart skip most of the log's replay

**Status: partly superseded.** Bookmarks are now written after a set amount of [busy time](bound-replay-by-busy-time.md), and not
of bytes. A start now [leaves some of the log before the bookmark unread](a-start-reads-what-it-needs.md).

A restart executed its whole log since the last checkpoint, which could take longer than the ten seconds allowed. A replica now
often writes a *bookmark*, a small file that says how far it had executed. A restart redoes the work up to the bookmark from the
segments, which is much cheaper.

## The problem

[The third check](checks/third-promise-check.md#failures) saw two restarts break P5's ten seconds. A replica took 2 to 3 s to open, and up
to 7 s more to execute its log since the last checkpoint.

With the whole lab on eight cores of a faster machine, `stale-images` had its first primary after 5.4 s, which misses its own
target. The other failing run, three replicas and 10,000 TLS clients with seed 412, passed when it was repeated unchanged: the
follower caught up in time, so there was no roll call. So the worst case was built offline: ten million accounts, random ids, and a
stop 2 MiB before a checkpoint. One restart took 6.3 s of processor time and read 1,160 MB.

| | Seconds |
|---|---|
| Filling the accounts' hash table | 1.3 |
| Reading, checking and decoding the accounts | 0.7 |
| Checking 556 MB of log, half of it from before the checkpoint | 0.3 |
| Reading the log again | 0.3 |
| Seeking each id and each account | 1.5 |
| Executing and encoding | 0.9 |
| Writing segments and index runs that were on the disk already | 0.5 |

## Options

| | |
|---|---|
| Checkpoint more often | No code, but each checkpoint encodes and writes every balance, and gives a rebuild a new target. To match what follows it would take sixteen times as many. Not measured. |
| Execute the log, but take each verdict from the segments | It saves the searches, and still reads, decodes and encodes everything. Not built. |
| Redo only sealed segments | It leaves one segment to execute, a third of the interval. Not built. |
| **Bookmarks, also within the open segment** (`3084b2e`) | At most about 16 MiB is executed. |
| Also leave the log before the bookmark unread | It would save about a third of the reading. But a replica would then vote without knowing that its log is sound, and a later restart might find the hole. Rejected. |

The segments are already a redo log: each record has its accounts' ordinals, its amount and its outcome. What they lack is small, namely
the entry that they reach, the state hash, and the counters that decide the next checkpoint. A bookmark holds that, and the open
segment's last bytes. [Storage](../docs/storage.md#restarts) describes it.

**It is only a hint.** The log is still kept and checked from the checkpoint on, and alone says what a disk remembers. A bookmark is
used only if that log shows its entry to be committed. With that test removed, the simulator stalled at seed 15.

**A bookmark survives the sealing of its segment.** The open segment's file is renamed when it ends, and no new bookmark follows
until a checkpoint is durable. So the last one is written again, with the new name, before the renaming.

**A restart continues the open segment's file, and does not write it again.** The first version wrote the same bytes over it, thinking that harmless. The
test that cuts the power at every disk call, and then again, lost a bookmark: a cut can leave garbage where a write was aimed.

Three smaller changes went with it. The log's files from before the checkpoint stay unread, so a replica that has just restarted can't
serve them. The log is checked while the accounts load. And the time spent opening counts toward the election timeout that precedes a
roll call, which saves 0.4 s. In `77476ac`, each account is hashed once instead of four times, and 230 MB of fresh buffers became four
buffers that are reused.

## Results

Seconds from the start of the processes to a primary, with the whole lab on eight cores and one disk. Each is one run, and all kept the
promises. The machine's other cores were busy.

| | Before | After |
|---|---|---|
| `stale-images`, seed 1 | 5.4 | 2.8; 2.5 with ordinals in the log. It was 3.2 without the last two of the smaller changes. |
| `worst-restart`, just before a checkpoint | not run | 3.3; 3.3 with ordinals |
| The same, while the checkpoint is written | not run | 4.0; 2.1 with ordinals, when it had just finished |
| Seed 412 with three replicas, until the killed primary voted | 10.7 in the check, on a slower machine | 1.5, by roll call |
| The same load, with two of the three killed | 6.3 | 2.2 |

Offline, the worst case takes 3.5 s of processor time and reads 760 MB. `steady` showed no cost in one pair of 30 s runs: p99 in the
primary's site was 8.1 ms before and 7.2 after. `peak` was not compared; it writes five bookmarks a second.

## What is left

- **The aim was 3 s, and the worst case misses it.** The disk is now the limit: five replicas read 4 GB between them, and it
  delivers about 1.5 GB/s. A smaller `checkpoint_interval` would shorten two thirds of that.
- **Cold memory costs more than all the rest.** This virtual machine gives idle memory back to its host, and a first touch then takes
  13 ms a MiB. Five replicas of ten million accounts that started together on cold memory took 7.3 s to open with no log at all,
  nearly all of it in the kernel. The runs above restart within seconds, on memory that is still warm.
- Bookmarks queue behind other writing. A replica whose disk or execution was far behind when it stopped must still execute that much.
