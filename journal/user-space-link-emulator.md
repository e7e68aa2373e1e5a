# The lab emulates links in user space, with proxies on their own threads

**Status: current.**

The lab needs links with delay, limited bandwidth and a queue, and must run without root. Go's timers are too coarse for that, so
TCP proxies run on their own threads, with the kernel's timers.

**An older word on this page:** the *throttle* means the rebuild's rate control. The package is now `internal/testing/lab/link`.

---

**The problem.** The rebuild's throttle and the latency targets only mean something on links with
delay, a shared cap and a queue. The lab must run without root, and this kernel has no netem. The
targets leave 1.5 ms above the floor, and a commit crosses a link up to four times, so the emulator
may add about a tenth of a millisecond to each crossing.

**Go's timers won't do.** `time.Sleep(72µs)`, one jumbo frame at 1 Gbit/s, took 1.07 ms on an idle
process (`BenchmarkGoTimer`). That is a whole crossing of the 2 ms link. So the proxies run on their
own threads, on epoll and timerfd, in a process of their own, and allocate nothing while data passes.
A read is dated by the kernel's arrival timestamp, so that the time a thread takes to wake counts
towards the link's delay, not on top of it.

**A queue that can't drop.** A proxy can't lose bytes that TCP has acknowledged. A queue here is only
the instant at which it will be empty. A flow may always book its next packet, and may book another
once that one is within a queue's length of leaving. So a flood keeps the queue full, everyone else
waits one full queue, and flows take turns a packet at a time. It is kinder than a real link, where a
commit that meets a full queue may also be lost and wait for a retransmission.

**Two queues in a row are really in a row.** Booking the link between the sites and the receiver's cap
at once would be cheaper. But a packet from 6 ms away would then reserve the receiver's future, and hold
up a near one. So a packet joins the second queue only when it gets there.

**Measured** at `efd68e2`, with `go test ./internal/lab/link -bench .` on a 32-core virtual machine:

| A 2 ms, 1 Gbit/s link with a 10 ms queue | Round trip, p50 / p99 | Own lateness a crossing, p50 / p99 | Carried |
|---|---|---|---|
| idle | 2.18 / 2.39 ms | 0.06 / 0.17 ms | |
| beside a flood | 12.28 / 12.79 ms | 0.04 / 0.09 ms | 1,000 Mbit/s |

The round trips are measured from outside, and include the two ends' own wake-ups. Every report gives
the lateness of its own run. It is a time to wake a thread, so it grows on a busy machine: in the first
`rebuild` it was 0.05 ms at p50 and 0.62 ms at p99.

**It costs more than we hoped:** 2.5 cores in that run. Wake-ups dominate, and with a network fault in
the scenario, even clients in a replica's own site go through it. We tried fewer threads, and blocking in
epoll without telling Go's scheduler, on short rebuilds at the reference load. The machine was very busy,
so only the direction can be trusted:

| Threads | Cores | Lateness, p50 / p99 |
|---|---|---|
| 8 (kept) | 1.4, 1.8 | 0.06–0.07 / 1.0–1.5 ms |
| 2 | 0.9 | 0.13 / 1.9 ms |
| 8, unknown to the scheduler | 1.7 | 0.06 / 0.9 ms |
| 4, likewise | 1.5 | 0.07 / 0.9 ms |

Two threads halve the cost and double the error. Hiding from the scheduler gained nothing that showed
above the noise. Routes with no delay and no cap bypass the emulator when no step needs them.
