# Most of a replica's CPU was waking threads

## The problem

The first profile of a primary at 120,000 transfers/s had 25% in Go's scheduler and 24% in system
calls, against 9% executing transfers. An entry passed from a reader to the loop, to the log's lane
and four writers, back through four readers to the loop, to the execution lane, and out through more
writers: some twenty hand-offs, most of which woke a sleeping thread. On a virtual machine that means
waking a halted processor, which is slow, and now and then very slow.

## What we tried

`steady`, 10 to 12 s a run, on a 32-core virtual machine. Its host was sometimes busy, so read the
trend, not the digits. Latency is for the primary's site.

| | p50 / p99 ms | Primary's cores |
|---|---|---|
| A goroutine for the loop and for each connection's writes, 32 processors (`db3a498`) | 7.04 / 22.0 | 3.44 |
| the same, `GOMAXPROCS=8` | 4.83 / 9.3 | 2.90 |
| the same, 4 | 4.80 / 9.2 | 2.47 |
| The loop runs on whoever brings an event, and small frames are written by the sender (`694940c`), 8 | 6.82 / 15.2 (busy host) | 2.48 |
| the same, 4 | 4.70 / 9.0 | 2.33 |
| the same, 2 | 6.82 / 22.1 | 1.64 |

We kept both changes, with at most six processors (`32b1e5e`): a replica uses about 3.5 cores at its
peak, and with two, background jobs stand in a commit's way.

## Wrong guesses

- We expected removing hand-offs to be the larger gain. It saved 5 to 15% of the CPU. The one-line
  limit on processors did more, and nearly all that was done for the tail.
- `GOGC=25` gave p99 8.5 ms against 9.9, and putting the whole Go heap on huge pages gave 958,000/s
  against 894,000 at peak, one run each. Both are within the noise between runs, and neither was kept.
  The accounts and the index's filters do use huge pages.

## What is left

A write to a loopback socket costs tens of microseconds here, and a replica makes one for nearly every
client message. The primary is still above 2 cores at 120,000/s on this machine.
