# Expiry thins a segment to its kept receipts, and one id index serves both

**Status: current.**

At 21020fdc, expiry freed an id, and an independent check made 23 of 27 payments run twice. Horizons, holds and a breaker each closed some cases and opened others.
The last of those: raising `retain_age` after a 55 s outage suspended `retain_size`, and history grew from 74 to 123 MiB until writes stopped. It now stays at 76 MiB.

Cluster version 5 has [one rule](../docs/storage.md#exactly-once) instead. This page is about that rule and its storage. [Another](answers-for-expired-ids.md) is about the answers.

## Closed seconds, and not one cut-off

"Refuse every UUIDv7 older than the retained history" pays once too, but refuses good payments. A prototype ran both for 4,000 s of log, with a window of 60 s.

| Trial | One cut-off | Closed seconds |
|---|---|---|
| All clocks are an hour ahead for 20 s | refuses new UUIDv7 payments for 3,550 s | for 20 s, an hour later |
| Ids are raw hashes; 20 million new ones | refuses 2,017 | refuses none |

A log that mixes UUIDv7 with raw hashes still refuses one hash in 570,000 for each closed year.
That prototype kept receipts in a map in memory, and paused execution for up to 595 ms to scan a segment.

## Where the receipts go

Only the last design was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| A second history with its own numbering, and a second index | The most reuse of code. But with little memory a new random id reads once in each index, and every kept id is indexed and compacted a second time. |
| Receipts sorted by id, in replicated runs | Compactions would be replicated state, rewritten and copied by rebuilds. Without a secret hash, a client could choose where its ids go. |
| Write an undated id's receipt when it is executed | It adds 40% to history even where nothing ever expires. |
| Keep whole segments that have any receipt | One opening keeps a million UUIDv7 transfers. |
| **A receipt stays at its record's position** | Chosen. |

A file of receipts takes the place of its segments in the same list. So garbage collection, copies, repairs, the scrubber and `salvage` needed only to walk a longer list.
The index needs no work at all for a random id. It may hold entries that no receipt answers, and those are harmless, so removing them is a local matter that no peer has to agree on.

The design has three costs.

- **An entry does not say whether its UUIDv7 was kept.** So a compaction drops all such entries of a range, and adds the kept ones back from the receipts, which have a section of their own for that.
  A bitmap of kept positions would have needed up to 1.4 GB at 34 billion ids.
- **A run can now span trillions of positions,** and an entry had 32 bits of offset, or ten hours at 120,000 a second. Such a run has entries of 14 bytes instead of 10.
- **Thinned segments have no hash to compare at an install.** The index keeps their ids only if both histories list a later segment. So a replica that was away for longer than retention
  indexes the receipts of its old positions again, after the copy and not during it.

## When the scan is done

| Option | Why not |
|---|---|
| Scan ahead what will probably expire | Nobody can foresee `set retention`. Lowering it by 1 TB would pause execution for over an hour, unless expiry itself were rationed. |
| Count seconds as a segment is written | Segments of version 4 have no such counts, so the scan would be needed as well. |
| The primary logs how far it has scanned | It adapts to the machine, but needs a new kind of entry, and slower followers wait all the same. |
| **Expire as before, and thin at a later checkpoint** | Chosen. What is retained, and when, is exactly as in version 4. |

The disk pays for that with one more checkpoint interval, and lowering a limit frees 32 MiB a second where it was immediate.

## Measurements

All were taken on a machine that ran three to eight times as many busy threads as it has cores. Counts are reliable, and times are not.

`BenchmarkThinning` scans segments among a million accounts, and includes the index's own work meanwhile. A UUIDv7 record takes 110 ns and leaves nothing. A random one takes 450 to 540 ns, and leaves 23.8 bytes.
The longest step, which is on the compaction lane, took 8 to 21 ms.

`BenchmarkExpiringLog` makes three million new transfers after nine million, of which two thirds have expired. It has segments of 4 MiB, and 9 MB for the index. Each build ran three times, in turn.
Times are the range in ns a transfer.

| Ids | Build | Reads for each id | Search | Execution | Background |
|---|---|---|---|---|---|
| UUIDv7 | 21020fdc | 0.00002 | 200 to 380 | 250 to 450 | 640 to 800 |
| | version 5 | 0.00002 | 280 to 350 | 370 to 450 | 1,010 to 1,220 |
| Random | 21020fdc, which forgets | 0.007 | 1,240 to 1,470 | 400 to 410 | 1,610 to 2,040 |
| | 21020fdc, without expiry | 0.1715 | 10,100 to 13,300 | 620 to 670 | 2,440 to 2,830 |
| | version 5 | 0.1715 | 10,600 to 12,400 | 650 to 690 | 3,180 to 3,640 |

**A kept id costs a search exactly what a retained id does.** That is not free: ids that 21020fdc forgot now compete for the index's memory, until a new random id costs about one read.
The background time of UUIDv7 rose by more than the scan explains. We suspect the syncs of the index's thinning, which are 16 times rarer with the default sizes, but did not check.

`BenchmarkThinningModel` runs the real index for ten million ids, of which nine tenths are thinned, with 1 MiB of memory. A late id is a UUIDv7 that is kept.

| Ids | Reads for each new id | Bytes written for each id | Disk for each id held |
|---|---|---|---|
| UUIDv7 | 0 | 20 | 15.3 |
| 0.1% random, 0.1% late | 0.003 | 84 | 18.7 |
| 10% late | 0.047 | 193 | 14.6 |
| 10% random | 0.016 | 83 | 14.4 |
| 50% random, 1% late | 0.43 | 200 | 13.8 |
| Random | 1.01 | 200 | 11.9 |

## What failed

- **Lowering retention could have stalled every replica.** A thinning writes before it frees, and a record without a memo is no larger than its receipt. Two intervals of those did not fit in the headroom.
  Reading found this, and no test did. A thinning is now bounded by what it may write.
- **The upgrade closed whole seconds, up to 5 s before itself.** With a shorter history, UUIDv7 ids that had expired since then paid again, as an independent check showed. It now closes to the millisecond, halfway through a short history.
- **The upgrade is one cut-off after all.** After all clocks had been an hour ahead for 3 s, it closed the next hour, and every new UUIDv7 was refused. Version 4 kept nothing that could tell the true dates, so the upgrade is now refused in that state.
- **The advice for a full disk could destroy history for nothing.** With random ids and no memos, lowering retention deleted 98% of history and *raised* the files from 338 to 391 MB.
  The confirmation now says what share would be freed, and status advises only more space.
- **"UUIDv7 goes on" was false on tight disks.** We reserved no more than kept receipts had taken, but each new UUIDv7 pushes out a record that leaves one. All that history owes is now reserved, where the disk has it.
  Reserving it from the first write would refuse random ids on a nearly empty disk, and from the first expiry would turn an upgrade into an outage. So a disk that never had that room still fills.
- **A UUIDv7 from a clock an hour ahead passed the refusal,** although it leaves a receipt. The refusal now uses the same test of the date as thinning does.
- **Setting `retain_ids` cancelled the reserve,** months before anything was due to be dropped. It now does so once receipts are being dropped.
- **The refusal came too soon on tiny disks.** In the scenario `full-disks`, writes did not resume with 8 MB of room beside 7 MB of receipts. The slack is now at most half of what receipts take.
  That let UUIDv7 ids fill a disk of 400 MB again, because the slack had also covered the growth of the index. Half as much again as history owes is now reserved for that. A quarter in place of the half made the refusal flap.
  `full-disks` still failed one run in three, until the headroom's own margin was counted toward that slack. These constants come from two small disks, and not from a model.
- **Two scenarios' disks no longer hold what they write.** `barely-enough-disk` and `no-ballast` have 60% undated ids, and a checkpoint of 28 MB of history now has 60 MB.
  Both failed with their 80 MB, and with 115. The small disk now grows to 135 and 128 MB when retention is lowered.
- **A full replica discarded its state needlessly,** because its peers' checkpoints still listed the backlog. It now waits while those are shrinking.
- **The primary asked for a checkpoint five times a second** for segments that were too young to thin.
- **Files of half a segment were too small** for the simulator's segments of 128 bytes, and a rebuild over a narrow link did not end in time. The size now has a floor.
- **The simulator hung,** because it did not know that compaction now takes the store's lock on writing.
- **Dropping the grace with the horizons** broke the simulator's rule on early expiry, so the grace stays.
- A separate loop that overlapped the cache misses of the accounts' ids gained nothing that we could measure: 518 against 542 ns a record.

## What is left

- An id that one replica's index hides, after a wrong computation, stays hidden there until a look-up finds it at a peer. Each retry makes that replica diverge, and install a checkpoint. No client gets a wrong answer.
- If every replica's copy of an expired segment is corrupt in the same chunk, execution stops at the checkpoint that needs it. Version 4 would have expired the damage.
- Fewer than 8 UUIDv7 ids in a second leave receipts too, and nothing refuses those. Nor does the upgrade's forecast know of fast clocks.
- Tests show that execution goes on beside a thinning, but its effect on latency was not measured on a quiet machine.
- Nothing was run for days, or with more than 26 million receipts. The figures for those sizes come from the model.
