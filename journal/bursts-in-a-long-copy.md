# A long copy drifted into costs that a short one never meets

**Status: current.**

## The problem

[The first rebuild of 2 TB](generated-history.md#the-run-of-2-tb) raised p99 from 21 to 98 ms, refused 0.5% of the writes, and nearly filled the machine's memory.
Its journal listed suspects, and none had been timed. There was time for one more run, so the causes had to be found on smaller ones.

The lab now writes `seconds.csv`: each second's latencies and failures, beside the copy's rate, stolen time, the kernel's pressures, the disk's requests, and each replica's guard, index and background work.
A generated history may also have small segments, so 40 GB can have the 30,000 segments of 2 TB.

## What was wrong

| Cause | How it showed | The fix, and its own gain |
|---|---|---|
| **The scenario no longer ran.** | [The lab let a replica overwrite a shared file](bugs/lab-recycled-a-shared-segment.md), and the copy never ended. | A recycled file leaves the pool. |
| **Runs that no id checks used up the budget of checks.** | A run of time-ordered ids counted as a 64th of a check, and the limit is 8. So with 512 old runs, every new run asked for a merge, and old runs were all that could be merged. The pacer allows 116 bytes an id, which is 0.8 GB a minute. | Checks and files have a limit each. In the test's model a new id after a long history wrote 79 bytes, and now 51; with no history it writes 47. For UUIDv7 alone: 44, now 27, against 16. |
| **Each search visited every run.** | It verified up to 700 descriptions, although only the runs with random ids matter to a random id. That was 1.2% of a replica's time at 200 runs. | The set lists those runs apart. A new id visits no old run. |
| **Spurious retransmissions turned striping on, for good.** | On a busy host TCP resends packets that were only late: 519 of 528 in one copy, by D-SACK. Sooner or later one review took that for loss. Fragments of 8 KiB then doubled the garbage at both ends. That fits the first run, whose processor time for each GB rose by half near the middle and stayed there. | Duplicates do not count as loss, and fragments are reused. Three of four earlier copies on busy cores had striped. None of three later ones did, of which one was on busy cores. |
| **With long memos, three segments in four were read back.** | A segment of 64 MiB then has 64,000 ids, so four are indexed as one run. The first three had left memory when the fourth came. That was a tenth of the rebuilder's time here, and would be 75% more traffic on a real disk. | Their ids wait in memory, under a checksum. In the test, none is read back. The gain was not timed by itself. |
| **Noise raised the latency guard's limit.** | The limit went from 5.7 ms to between 6.1 and 7.2 in a copy of 300 GB. A pause could only raise the baseline, and its first period counted although the copy was still draining. And one good period cleared the count of slow ones. | See the next table. |

The first form of the rule for duplicates subtracted them at once. A sample could then fall between a resend and its report, and one copy still striped. The peer now has until the next sample.

### The guard

The model in `pause_test.go` is fitted to that copy of 300 GB, and gives the rate that the real guard allowed. Cells are MB/s in the sixth minute, with a slow noise of 5% and of 10%. The first limit corresponds to 980 MB/s.

| | 5% | 10% | The limit, ms, which began at 6.05 |
|---|---|---|---|
| Before | 1,306 | 1,274 | 7.2 |
| A good period offsets only one slow period | 1,230 | 1,175 | 7.2 |
| A pause moves the baseline either way, and its first period is left out | 1,091 | 1,153 | 6.1 |
| **Both** | 1,073 | 1,120 | 6.05 |
| … and the alarm returns at once if the pause has confirmed it ([patch](bursts-in-a-long-copy-confirmed-alarm.patch), for a5e614d6) | 1,120 | 1,127 | 6.2 |
| … and one deviation in the allowance, not two | 1,005 | 1,129 | 5.9; it began at 5.8 |

**The cost** is a copy that is about a sixth slower where it does slow commits. A false alarm costs what it did. The last two rows gained too little.
The change was made after the real runs below, and they do not show it.

## Measurements

All have the full load, on a machine of 32 cores and one virtual disk that ran nothing else. Each is a single run.

**300 GB, checked,** with every fix but the guard's: no failed call, no violation, and a vote after 241 s, which is 1,246 MB/s. Generating took 36 s, the final reads 64 s and the check 25 s.

| | p50, ms | p99 | p99.9 | The disk's mean write, ms | The rebuilder's cores | A donor's |
|---|---|---|---|---|---|---|
| Steady | 3.3 | 9.1 | 19 | 0.15 | | 1.8 |
| Rebuild | 6.1 | 14.3 | 22 | 0.5 | 4.2 | 2.9 to 3.7 |
| After | 3.2 | 9.4 | 19 | 0.1 | | |

The six worst seconds had a p99 of 22 to 29 ms. Two met a checkpoint, two met stolen time, one met a merge of the rebuilder's, and one met nothing that was recorded. The rebuilder took 3.1 to 3.9 processor seconds for each GB, with no trend.

**12 to 70 GB, unchecked,** before the fixes of striping and of reading back, except for the last row. The stage `disk` is the deciding voter's sync, for the fastest 90% and the slowest 1%. It was 0.8 to 1.1 and 0.8 to 2.0 ms before each wipe.

| | Stolen | MB/s | Steady p50 / p99 | In the rebuild | `disk`, ms |
|---|---|---|---|---|---|
| As it is | 1% | 1,189 | 3.3 / 11.5 | 5.6 / 15.2 | 2.3, 9.3 |
| At most 500 MB/s | 1% | 456 | 4.0 / 9.9 | 4.0 / 9.9 | 1.3, 5.0 |
| At most 1,100 MB/s, and no write to the ring | 0% | 963 | 3.0 / 8.1 | 3.8 / 10.4 | 1.2, 4.2 |
| Twelve processors each | 10% | 868 | 3.8 / 10.8 | 7.6 / 20.0 | 3.3, 10.2 |
| … and no write to the ring | 11% | 1,377 | 3.8 / 10.2 | 7.1 / 20.5 | 2.4, 10.5 |
| No write to the ring | 43% | 564 | 45 / 247 | 26 / 102 | 8.0, 17.9 |
| At most 1,150 MB/s | 3% | 888 | 3.7 / 12.9 | 6.2 / 21.6 | |

**700 million ids in 30,000 segments, checked,** with every fix, at a quarter of the load, on 16 cores that other programs shared. No call failed. A donor's index of 9.6 GB grew by 15 bytes for each new id, so it rewrote next to nothing.

## Wrong guesses

- **What grows with the segments.** With 30,000 segments, on a disk in memory and busy cores, a collection takes 56 ms of a processor, `BeginInstall` 83 ms and `InstallBytes` 3 ms. The first two run once for each checkpoint, on lanes that no commit waits for.
  None of them, nor the opening of files, had 1.5% of a profile of a donor or of the rebuilder. They were left alone.
- **The rebuilder's merges** took 6% of its time. They do not explain the first run's rise.
- **The donors' collector.** A donor makes a chunk of garbage for each chunk that it sends. But on a quiet host no stage except `disk` grew by as much as a millisecond in the slowest 1%, so the buffers were not pooled.
- **Fewer writes of the copy in the disk at once.** In a small program, four logs shared the disk with 1,100 MB/s of evenly paced writes. Their p50 was 0.28 to 0.35 ms at a depth of six, 0.25 to 0.34 at two, 0.29 to 0.41 at one, and 0.19 to 0.20 alone.

## What stands in the way

**The lab's one disk.** The rebuilder's writes pass through the same virtual device, with one queue, as all the voters' logs. In a deployment they do not. At 500 MB/s the copy cost nothing that one run could show, but 2 TB would then take 67 minutes.

**The guard judges medians,** and allows a tenth, 0.7 ms and twice the noise. At a commit of 3 ms with no link, that is 40%. So on a fast link it holds p99 to about 1.4 times the steady one, and not 1.1.

**A host that steals time** slows the copy and raises p99 together. The first run's refusals were not reproduced on a quiet machine. With 30,000 segments on cores that other programs filled, calls failed only when p50 was over 250 ms.
