# The tail of a crowd was mostly the generator's collector

**Status: current.** [Fronts](fronts.md) has the design, and [an earlier entry](fronts-under-a-crowd.md) the cost of a call.

With 40,000 grpc-go sessions through ten fronts, p99 was about four times that of 40 connections, with a spike every few seconds. The target was twice, and the aim 1.25.
**On separate machines it is now about twice, so the target is not shown to be met.** Nearly all of that gain is the generator's. The fronts gained in bursts, and when they are starved.

## The generator's share

A process of the generator had 4,000 channels, and 370 MB of live heap. It collected every 7 s, and marked for 120 to 170 ms, during which its calls waited. Real sessions share no heap.

The processes now have 1,000 channels each, and rest in turn for one second in eight. A process collects only while it rests, and the others send its calls meanwhile. Every call is still real grpc-go, and still counts from when it was due.
Turning the collector off would have taken 0.7 GB a second. A process also has only the processors that its rate needs, and reuses its goroutines. Those two changes were not measured apart.

| Fronts of 77cc9c97, on 15 machines, one run each | p99 of the four near generators, ms | Their lateness at p99, ms |
|---|---|---|
| 40 connections | 32 to 54 | 1 to 14 |
| The old generator | 217 to 414 | 47 to 160 |
| **The new generator** | 55 to 101 | 7 to 14 |

Those hosts stole up to three cores of a machine. A call still costs the generator 130 to 200 µs, three times what it costs a front.
**So 32 hardware threads cannot hold the full load.** The generator took 16, and every run collapsed, with either build and either generator. `fronts-stock-crowd` therefore has a third of the rate.
A generator of 24,000 calls a second also saturated a slow machine of eight cores, and then its calls failed. Give each such machine 12,000.

## The fronts' share

Separate machines add a round trip of about 2 ms between a client and its front. The median rose by 3.3 ms on the quietest of them, and the front's own `latency_seconds` was about the median of a direct client. So the link and its batches add little.

**Probes came in waves.** A front answered grpc-go's probe of its link after 10 s, and each answer brought the next probe. A crowd that began together thus doubled its packets at 0, 10 and 20 s.
With a generator that was three quarters busy, those seconds had a p99 of 385, 408 and 195 ms, and most others 20 to 90. A probe is now answered after 16 KiB of responses, and never by a timer. So a connection that stays idle gets no answer, which grpc-go does not mind.
With processors to spare, this change by itself gained nothing that one run could show: p99 was 10.7 ms before and 11.6 after, and 25 and 23 in a burst after 11 s of silence.

**A front of two processors used one.** Its thread now calls a helper whenever a round has 32 tasks. A second thread had [cost a fifth more at every load](fronts.md#at-9f6ff7cb).
Two fronts had 8,000 thin sessions, on 16 cores. The runs alternated, and were unchecked.

| p99, ms | Without the helper | With it |
|---|---|---|
| 12,000 transfers a second each | 10.3, 10.8, 9.7 | 9.2, 9.3, 10.0 |
| A burst to 27,000 | 29, 48, 52 | 11, 13, 20 |
| The fronts 2.2 times slower | 55, 1,122, 46 | 30, 46, 27 |
| The burst, with each front confined to two cores | 124, 42 | 13 |
| The slowdown, likewise | 124, 48 | 109 |

A call cost about 12% more in the burst. At the usual rate no cost could be told from noise. A front of one processor has no helper. In one run, on a quieter machine, its p99 was 6.6 ms, and 7.4 in the burst.

**Left alone.**

- Without its naps and its gathering of calls, a front's median fell from 5.2 to 4.2 ms, and a call cost 43 µs in place of 40. In that one run p99 did not move.
- **Wrong guess: that the front's collector makes the spikes.** It marks for 60 to 100 ms every 14 s, which touches under 1% of the calls. Single seconds reached 15 to 26 ms, probably for that reason. Its garbage is spread over a dozen places, and the safe cuts came to a fifth.

## A starved site

On separate machines a site once collapsed for good, after its fronts' hosts had taken half of their time. These runs have four fronts, 12,000 grpc-go sessions and 40,000 transfers a second, on 32 quiet cores. Each is one unchecked run.

| Failed writes | Two fronts five times slower for 12 s | All four times slower for 10 s | In the next 6 s | p99 after those, ms |
|---|---|---|---|---|
| 77cc9c97 | 4,845 | 187,748 | 35,374 | 9,306 |
| **With the helper, and without the probes' timer** | 1,790 | 4,178 | 1 | 10 |
| And no connection is shed | 1,440 | 0 | 0 | 11 |
| And at most 20 are shed in each 50 ms ([patch](the-tail-of-a-crowd-slow-shedding.patch), against 19281941) | 295 | 6 | 0 | 11 |

In the first row the generator fell 9 s behind, and so kept the collapse going. The lab stops a front for part of the time, and the helper then has a free core, so a slow host gains less.
The last row looks best. But its bound is fitted to this run, and has not met `fronts-starved`, where one front must empty quickly. So [the bug is open](bugs/saturated-fronts-shed-faster-than-they-take-back.md).

## Where it stands

On 32 quiet cores, this takes 76 s and runs both loads. In one run p99 was 20.6 ms against 17.2 when steady, and 24.1 against 18.3 in the rebuild. The far site sets those figures.

```sh
ledgerlab run scenarios/fronts-stock-crowd.toml --unchecked --binary FILE
```

Only separate machines can say what the ratio is at the full rate. Five replicas, five machines with two fronts each, and ten generators ran 19281941 and a5bef346 in turn. The generator was always that of 19281941.
Each run had 20 s of steady load, and then a wipe, whose rebuild took 5 to 7 s, and once 12. A cell has the median p99 of the eight near generators in ms, with 40,000 sessions and with 40 connections.

| Build | Steady | Ratio | In the rebuild | Ratio | Failed calls | Most cores stolen from fronts |
|---|---|---|---|---|---|---|
| 19281941 | 33, 16 | 2.1 | 30, 28 | 1.1 | 0 | 0.6 |
| a5bef346 | 33, 17 | 2.0 | 37, 21 | 1.8 | 12,807 | 0.6 |
| 19281941 | 106, 20 | 5.4 | 60, 24 | 2.5 | 0 | 1.8 |
| a5bef346 | 37, 17 | 2.1 | 32, 28 | 1.2 | 0 | 0.9 |
| 19281941 | 37, 14 | 2.6 | 32, 21 | 1.5 | 0 | 0.8 |
| a5bef346 | 703, 27 | 26 | 1,096, 18 | 60 | 59,116 | 3.0 |

- **The builds cannot be told apart in calm runs,** and the bad runs follow the stolen time. After the first row, one generator's host stole over four cores, and its p99 was 0.5 to 3 s. The second row's failures were all its own.
- In the third row one front was also being traced. In the fifth, three of the baseline's generators did not start, because an overloaded replica refused their accounts. That baseline ran at 70% of the rate.
- An earlier pair had five generators, of which one was saturated. That one failed 15,711 calls with 19281941, and 574 with a5bef346.
- One more run of 19281941, with a wipe, had one generator's calls checked, and passed. It failed no call, but its p99 was 34 to 664 ms by generator.

**What stands in the way.** A call through a front crosses one more machine and one more network. Here that network is a tunnel in user space, with a packet for each call, on hosts that steal time. The fronts were only half busy, with medians of 13 to 17 ms against 10.
The 2 ms of that hop alone make a ratio of about 1.15. How the rest divides between the tunnel, the hosts and the front was not measured, and needs machines that are not shared.

## A test that the helper slowed

Two tests saturate a front's thread with rounds of 250 ms. The helper took half of their tasks, which left rounds near the 100 ms at which a front begins to refuse. One test then needed over 10 s in about one run of twenty.
The rounds now have twice the tasks, and still end after 250 ms. No check has changed.
