# The event loop runs on its caller's goroutine, with at most six processors

**Status: current.**

A replica spent more processor time on waking threads than on executing transfers. The event loop now runs on whichever goroutine
brings it an event, and `GOMAXPROCS` is capped at six.

**An older word on this page:** the *screen* means the duplicate pre-check.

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

## Later: fewer processors at a lighter load, built and undone

Another profile put 28% in the scheduler, nearly all of it threads being woken for an idle processor and going back to sleep.
`steady`, 10 s a run, two runs each on a calm machine (a third, on a busy one, is left out):

| | p50 / p99 ms | Primary's cores |
|---|---|---|
| Six processors | 4.67 / 6.8, 4.61 / 6.8 | 2.53, 2.37 |
| Four | 4.64 / 6.7, 4.54 / 6.5 | 2.23, 2.19 |
| Three, with socket calls hidden from the scheduler | 4.64 / 7.1, 4.80 / 7.5 | 1.96, 2.00 |
| Six, with socket calls hidden | 4.54 / 6.6, 4.61 / 6.7 | 2.41, 2.45 |
| Six, without the screen for old retries | 4.67 / 6.7, 4.51 / 6.5 | 2.42, 2.30 |

Four cost nothing at this load, but at `peak` gave a p99 of 29 and 33 ms against 30 and 21 with six. So we made the number follow the
load, from four up (302d4ca); that gave 25 and 24. Then `rebuild` got worse. A donor uses hardly more CPU than before, but in longer
jobs, and commits waited behind them:

| `rebuild`, the primary's site | p50 / p99 during it |
|---|---|
| Following the load | 5.41 / 9.3, 5.41 / 8.9, 5.22 / 9.0 |
| Four | 5.38 / 9.0 |
| Six | 5.12 / 8.3, 5.15 / 8.4 |
| Eight | 5.22 / 8.6 |

That is the main job, so it is six again, and `steady` pays 0.2 cores for it. Three would meet the target for CPU and miss the one for p99. Hiding
the calls needs `unsafe`, for a gain that we could not tell from noise. The screen stays, for disks that read more slowly than this one.

Of the 4.54 ms, the tracer puts 2.0 in the link, 0.6 in four crossings of the emulator and the kernel, 0.35 in the follower's write, 0.1
in execution and 0.35 in waiting for an entry; 1.0 is before and after the replica. We had meant to overlap a follower's writes, but they wait
only 0.07 ms for each other.
