# A client waits only for a queue that has stood, and few connections share one thread

**Status: current.**

## The problem

A trace of `floor` split each write into stages. In the slowest 1% of a rebuild's writes, 33 to 40% of the excess was the client holding its own batch back.
[The rule](small-requests-fill-the-cluster.md) was made for a cluster that is full of small requests. But five late responses set it off, and one stall of 5 ms makes that many.
The client then waited for everything in flight, which added 4 to 5 ms to a stall that was already over.

The same trace showed that p99 follows the time for which the server's threads wait for a processor. The client port dealt eight connections to eight threads, each of which slept and woke for every request.

## The design

- A queue counts as standing only once most responses have queued for 100 ms, as in CoDel. A response that is 50 ms late still holds small batches back at once.
- A port's thread takes 32 batch streams before another is started. Once all threads are full, connections are spread evenly, as before.
  HTTP/2 connections are always spread. The first version packed them too, which would have left a few busy gRPC clients one thread to decode on.

## What each gains

These are a prototype's figures, on 18 cores of a busy machine, in milliseconds.

| Change | Without | With |
|---|---|---|
| The interval: p99 in the rebuild, alternating within each run | 10.6, 13.0, 9.5, 10.9, 11.4 | 10.3, 13.4, 8.8, 10.0, 11.0 |
| One thread: steady p99, with data in memory | 8.0, 8.3 | 7.3, 7.8 |

One thread also took 0.2 fewer cores, and cut the wait in the run queue by 40%.

## What they cost under load

The rule that was relaxed had been made for `sale`, so both changes were taken out again for a comparison. These are alternating runs of steady phases, unchecked and in memory, on 18 cores. No call failed.

| p50 / p99 | Without both | With both |
|---|---|---|
| `sale` | 17.0 / 43.0, 15.8 / 75.8 | 16.6 / 42.0, 17.0 / 42.2 |
| `crowd`, with 16,000 connections and 80,000 a second | 3.5 / 11.5 | 3.4 / 10.6 |

## The limit falls by degrees

A standing queue took a connection from eight requests in flight to one. That adds half the latency, whether or not small requests are the cause, and the longer latency keeps the rule in force.
A median of 8 ms is enough to set it off on the reference links, which `day`'s posts and the near site of a rebuild both reach.
In traces on a machine whose host stole 6% of the time, the client held the slowest 2% of writes for 5 to 7 ms, more than any other stage. With 24% stolen it held the fastest 90% for 1.8 to 3.9 ms.

The number in flight is now eight times twice the base latency, divided by the latency. It reaches one at eight times the base, so a cluster that is full of small requests settles much as before.
In a calm run of `floor` with a follower down, the rule seldom applied, and the change made no difference. In `day` on 32 cores, alternating within one run, it cut the client's part of the slowest 2% from 2.9 to 0.9 ms, and p99 from 16.8 to 15.5.
Three alternating pairs of `sale`'s steady load, at 400,000 a second on 18 cores, had p50 / p99 of 14.5 / 39, 19.6 / 65 and 14.0 / 40 ms with it, and 15.9 / 118, 14.9 / 41 and 13.6 / 69 without.
