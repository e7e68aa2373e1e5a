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

An alarm that returns within 3 s lowers the rate as before. In the model (`pause_test.go`), one rise of the latency costs 0.22 s of the link, and two rises 2 s apart cost 0.96.
A copy that does slow commits keeps the baseline unchanged, and is held to 0.55 of the link by a disk that is full at 0.5.
After its first pause, a copy pauses once a minute, which costs 0.5%. Otherwise a baseline that a passing cause had raised would excuse the copy for hours.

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
