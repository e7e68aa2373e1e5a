# The client port serves small calls on a few threads, and holds grpc-go's probes

**Status: current.**

## The problem

With a connection for each session, every transfer is a packet each way. The floor is one read, one write and their TLS, which took about 30 µs of a replica on our busy virtual machine.
But each call also woke the poller, a reader and a writer, and armed its socket again. And grpc-go follows each response with a PING, to measure its link, which made a second read and write.

## The changes

- Up to three threads sleep in epoll, and run a connection's code themselves. Sockets are edge-triggered, and Go's poller does not watch them.
  The code may still block: before it waits, or after 16 KiB, it leaves the thread to a new goroutine. So a slow client delays no other.
- A thread with over 500 sockets looks for work at intervals of up to 0.5 ms while packets keep coming, as a network card moderates interrupts.
- A quiet connection's probe is answered after 10 s. grpc-go sends no other meanwhile.
- Small JSON calls on HTTP/2 take [the shortcut](own-http2-server.md) too.

## Figures

These are microseconds of the server's processor time for each call, in three alternating runs on two shared cores. The server was the client port alone, with a stub that answers once a millisecond.
1,000 TLS connections made 3,000 calls a second, so nearly every call found the server asleep.

| | d13fc58e | Now | Now, with probes answered at once |
|---|---|---|---|
| Go client | 117, 172, 137 | 111, 100, 105 | |
| Stock gRPC | 220, 210, 206 | 108, 119, 125 | 127, 167, 138 |
| JSON on HTTP/2 | 219, 234, 257 | 162, 138, 156 | |
| JSON on HTTP/1 | 265, 251, 249 | 225, 269, 254 | |

A gRPC call costs 0.57 of what it did, where the aim was a half. The Go client's median latency in that test rose from 0.7 to 0.9 ms, and the others' did not change.

With 7,500 connections and 9,000 calls a second, moderation alone took a call from 57, 64 and 69 µs to 41, 54 and 52. It added 0.2 to 0.3 ms to the median.
In a cluster whose cores were all busy, it gained nothing that we could measure.

## What it does not gain, and what it costs

We expected the threads to help with few connections too. They do not. These are three replicas with 40 connections, on 16 shared cores, before and after 4febad3b.

| | Before | After |
|---|---|---|
| 5,000 a second: the primary's cores | 0.96, 1.00, 0.95 | 1.00, 1.02, 0.99 |
| p50, ms | 1.7, 1.6, 1.9 | 1.8, 2.0, 1.9 |
| 500,000 a second: p50, ms | 6.1, 6.4, 6.3 | **7.1, 7.4, 6.8** |
| p99, ms | 23.0, 18.9, 19.7 | **27.4, 22.3, 22.5** |

The aim at 5,000 a second was 0.3 cores. In a profile at that rate, lanes took 29%, sleeping and waking 26%, the loop and the peers 21%, and clients' calls 16%, with the loop's turns that they run.

At the high rate, we guess that batches wait for each other on a thread. We tried two remedies, on a machine that was too noisy to choose between them and what we have:

| p50, ms | 500,000 a second | 5,000 a second |
|---|---|---|
| As it is | 4.7, 10.2, 9.7 | 1.2, 1.6, 1.0 |
| Leave the thread after 1 KiB, in place of 16 | 20.7, 11.3, 11.0 | |
| [The first 64 connections keep a goroutine each](small-calls-run-to-completion-dedicated.patch) | 13.5, 7.1, 8.1 | 1.7, 1.8, 1.4 |

We then ran that patch alternately with d960bff3, unchecked, on 32 cores that ran nothing else. The host was busy in half of the runs.

| | Without | With the patch |
|---|---|---|
| Seconds that processors waited for the host | 37, 3, 41 | 6, 6, 38 |
| `steady` with TLS for 5 s: p50 in the primary's site, ms | 6.66, 5.73, 6.21 | 5.89, 5.66, 6.56 |
| p99, ms | 12.9, 8.64, 10.0 | 9.15, 8.38, 10.8 |
| Cores on the busiest replica | 2.80, 2.85, 2.84 | **3.10, 3.08, 2.99** |
| `capacity`, million a second | 1.17, 1.31, 1.15 | 1.31, 1.29, 1.23 |
| p50 when 1.26 million are offered, ms | 256, 141, 281 | 72, 69, 259 |
| The climb's longest gap, ms | 67; 1,075; 23 | 19; 29; 20 |

Between runs that waited alike, steady latency is the same, and capacity differs only on the busy host. The patch seems to help near saturation, but costs 8% more processor time at the reference rate. So it stays a patch.

We left the Go client's batcher alone. A caller could write to the socket itself, but `SubmitAsync` must never block, and one goroutine that feeds many clients would pay for every write.
Part of the 0.23 ms that a trace had put there was probably the load generator's: it slept in the kernel, and so kept its processor from the writer that it had just started.
The generator now waits on a timerfd, and sends a crowd's calls a few at a time. With a sleep of 0.3 ms and two processors, a process fell from 1.46 to 0.96 cores, in one run. We kept the sleep, at 0.25 ms, and not that limit. None of this is a gain of the product.
