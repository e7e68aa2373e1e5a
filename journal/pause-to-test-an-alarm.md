# A copy pauses to test an alarm, and knows its own stalls

**Status: current.**

## The problem

In `targets/day` the wiped replica voted after 31 to 35 s, against 28 at 862f73da and a limit of 23.5. And a rebuilder that had lost half of its processor time copied 25 MB/s on a link of 125.

## A failover tripped the latency guard

We printed the receiver's state twice a second, in one unchecked run of `day` in memory. The copy ran at 120 MB/s until the primary was killed. Commits then needed the far site, and took three times as long.
The guard blamed the copy. The rate decayed to its minimum in 2.5 s, and the baseline began to rise. The copy sped up before the baseline had arrived, and the guard tripped again. Full speed came back after 8.5 s, which cost 5.5 s.
So the copy was slowest exactly when two replicas were down.

| Option | Why, or why not |
|---|---|
| Forget the baseline at a new view or roster | It mends one cause. A surge, a busy host or a slow voter would still cost seconds each. |
| Accept the new latency once the rate has halved in vain | A copy that has overshot a disk by over twice would then be excused for good. |
| **Pause for 0.28 s, and measure** | Chosen. The answer is direct, and needs no new message: polls already say whether the copy is at speed. |

An alarm that returns within 3 s lowers the rate. In the model (`pause_test.go`), one rise of the latency costs 0.22 s of the link, and two rises 2 s apart cost 0.96.
A copy that does slow commits keeps the baseline unchanged, and is held to 0.49 of the link by a disk that is full at 0.5.
After its first pause, a copy pauses once a minute, which costs 0.5%. Otherwise a baseline that a passing cause had raised would excuse the copy for hours.
It also pauses again once its rate has grown by a quarter. In one real run without that rule, the guard never tripped after the first pause, and the copy ran at 1.3 GB/s with three times the steady p50. Probably the disk was still slow in that pause.

### A true alarm sets the last maximum

After an alarm, the rate used to grow back at 120% a second, unless the link had set a maximum. The guard takes up to a second to trip, so on a fast link the copy overshot the disk every few seconds, for as long as it ran.
The rate at the alarm is now the controller's last maximum, near which it grows slowly. The model has a link of 10 Gbit/s, a disk of 900 MB/s and commits of 5 ms. Cells are MB/s and p99 in ms, over 200 s.

| | Commits wait as in an M/M/1 queue | They wait only once the disk is full |
|---|---|---|
| Before | 570, 47 | 845, 58 |
| **The rate at the alarm is the maximum** | 503, 16 | 865, 22 |
| … and growth beyond it starts from zero ([patch](pause-to-test-an-alarm-slow-growth.patch), for 6a8e2ec6) | 455, 9 | 866, 22 |
| … from 95% of that rate | 472, 10 | 833, 43 |

The third row is better still in one model, but a false alarm in slow start would cost it ten seconds.

On real processes we copied 16 GB of generated history with no limit on the link, under the reference load on a million accounts. The runs were unchecked, on 18 cores and one disk, in this order and not alternately.

| | Votes after, s | Steady p99, ms | p50 / p99 in the rebuild | Its worst second |
|---|---|---|---|---|
| With the pause alone | 22.1 | 5.3 | 5.4 / 27.5 | 58 |
| With the last maximum | 15.3 | 9.0 | 8.1 / 25.1 | 58 |
| **… and a new pause once the rate has grown** | 21.4, 23.0 | 5.8, 5.8 | 4.7 / 21.4, 4.0 / 17.4 | 32, 42 |

In the first row the rate swung between 350 and 1,150 MB/s to the end. In the last, the swings shrank, and after 15 s it mostly ran at 500 to 800. So a copy of hours should gain more, and may be slower. That was not run.

## The receiver's stalls wore its rate down

The guess was that a starved receiver takes its stalls for a queue. That was the smaller part. The larger was the rule that cuts a rate to 1.4 times what the donor delivers.
A receiver asked only 40 ms ahead, so in a longer stall its donor ran out of requests. The window is proportional to the rate, so stalls took the same share of any rate, and the cuts never ended.

The cells are the share of the link in the model, with one far donor and with three. Spells are drawn from an exponential law.

| The receiver runs, and stops, ms | 50, 50 | 25, 75 |
|---|---|---|
| Before | 38%, 78% | not run |
| The window covers recent stalls, and gaps between replies are left out of the delivery | 90%, 95% | 19%, 31% |
| … and a poll that met a stall shows only the delay that the stall cannot explain | 88%, 96% | 78%, 47% |
| … with the gaps counted again | 43%, 91% | 22%, 30% |
| **… but a period with a stall longer than the window is not judged** | 89%, 96% | 78%, 86% |

**Leaving out every long gap failed on real processes.** It would have helped a starved donor too. But replies come in bunches, so any rate seemed to be delivered, and it rose to 2 GB/s on a link of 125 MB/s.
A starved donor therefore still loses its rate, and the other donors take over.

A real receiver was stopped for 60 ms in every 100 with signals, on a machine that had five to seven times as many busy threads as cores. In one run each, the middle of the copy ran at about 90 MB/s before, and 118 after.

## What lasts longest is copied first

That run of `day` copied 3.17 GB for a checkpoint of 2.90. The oldest segments were the inputs of a thinning, and were copied a few seconds before the fresh checkpoint replaced them by their receipts.
Version 7 stretches a thinning, so such segments now exist nearly all the time. And while a copy fetched its kept receipts last, every new segment had to be fetched too, with nothing saved by expiry.

On a link of over five times the log's rate, the order is now the receipts and then the segments, newest first. The fresh checkpoint is requested when only the thinning's inputs and two seconds of other data are left.
A narrower link keeps the old orders, which prepare for an early pin.

## On real processes

These are single unchecked runs on 18 cores, in memory. The two changes were not timed apart, but the traces separate them: the pause saved about 5 s, and the order 0.3 GB.

| | Votes after, s | The lab's ideal | Copied, GB | The checkpoint that it installed |
|---|---|---|---|---|
| `day`, before | 31.4 | 23.5 | 3.17 | 2.90 |
| `day`, after | 24.7 | 23.5 | 2.87 | 2.82 |
| `floor` with its wipe 15 s later, after | 23.1 | 20.5 | 2.71 | about 2.68 |

The last row is 13% over the ideal, where earlier runs were 20% over. It copies nothing in vain. The ideal counts the checkpoint at the wipe, which then grows by the receipts of ten million openings.
Against the checkpoint that is installed, the link allows 21.4 s. The rest is slow start, 0.5 s, a rate of 119 MB/s and not 125, and 0.4 s from the last chunk to the vote.

## On a disk

One unchecked run each of 6a8e2ec6 with the tracer, on 32 cores and one virtual disk for all five replicas. The host stole up to 9% of the cores, and the generators were 1.5 ms late or more, so no latency here can pass or fail an aim.

| | Votes after, s (ideal) | The primary's site, p50 / p99 in ms | Failed calls |
|---|---|---|---|
| `long`, with 4 GB and 400 MB of page cache | 38.5 (36.0) | steady 7.4 / 14.0, rebuild 7.7 / 14.9, two down 18.4 / 25.0 | 0 |
| `fire` | 24.3 and 26.4 (24.3) | survivors 18.3 / 23.2, rebuilds 20.5 / 90; the fire's worst second 132 | 0 |
| `sale`, with 8 steady seconds | 32.4, at 157 MB/s | steady 27 / 60, rebuild 33 / 184 | 954,616, all reads |
| `wide`, with 20 steady seconds | a restart 19, a wipe 103 | steady 9 / 2,089, rebuild 47 / 346 | 1.3 million writes, none in the rebuild |

- **In `long` the copy adds 0.9 ms to p99.** The deciding voter's sync took 1.2 ms before and 1.3 during, and 3.2 and 3.9 for the slowest 1%. The steady tail binds, and not the rebuild.
- **`fire`'s p99 is one stall** of the disk, of about 0.2 s, as a checkpoint ended. Two later checkpoints had none. With three replicas left, no quorum hides a stall.
- **`sale` and `wide` fill this disk before any fault.** The kernel's counters later showed that such a disk is throttled: after some 10 GB it writes 350 to 390 MB/s, at 7 to 8 ms a call. Five logs at 550,000 transfers a second need that much, so these two rows say little about a rebuild.
  `wide` refused writes only while its openings were being thinned. A thinning writes one piece at a time, so it misses its checkpoint once a disk call takes over 3 ms. That fits, but is a guess.
- On 18 cores, `rebuild-distant-late-faults` in memory and a smaller `lookup-storm` each kept every promise in one checked run. No call failed in the first.
  In the second, a quiet certificate's p99 was 12.5 ms, 15.3 in the storm and 23.7 in the rebuild, against an aim of 15. None of its calls failed, but 28,110 of the storm's own look-ups did.
- In memory, on 18 cores that were 94% busy, `sale` with 2 GB copied 323 MB/s from the wipe to the vote, and 430 in the middle. The receiver took 9.7 processor-seconds for each GB: the index 3.2, writing 1.1, hashing 0.9 and the socket 0.8.

**Two guesses about the disk were wrong,** at least on another machine with the same kind of disk. Allocating a download's file beforehand changed nothing: 1.03 to 1.18 GB/s without it and 1.02 to 1.11 with it, and 0.6 to 0.7 either way beside other writers.
And freeing 100 MB/s in steps of 1, 4 or 16 MiB left a log's p99 at 6 to 8 ms in eight of nine trials, as it was with no deletion.
