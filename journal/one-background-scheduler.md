# One scheduler runs all background work, with long time slices in place of idle priority

**Status: current.**

## The problem

p99 follows the wait for a processor, and background work competed with commits on equal terms. A prototype that put it on `SCHED_IDLE` threads gained 1.4 ms in a rebuild.

## Why not `SCHED_IDLE`

A Go thread that the kernel does not run still holds its processor and its locks. The collector's pause waits for that thread, and so does every commit. Leaving `SCHED_IDLE` needs privilege, so the thread cannot be promoted either.

One core had a busy background thread, and a thread that woke every 0.55 ms. Then two busy threads were added. Each run took 1.5 s, on Linux 7.3.

| The background thread | Longest wake-up of the other thread, µs | With the core full: its longest stop, ms | Its share of that core |
|---|---|---|---|
| Normal | 3,739 | 15 | 0.27 |
| `SCHED_IDLE` | 478 | **the whole run** | 0.00 |
| Nice 10 | 108 | 132 | 0.04 |
| **A time slice of 10 or 100 ms** | 91, 81 | 17, 20 | 0.27 |

A long slice needs no privilege, and is undone after each job. So there is no second pool of threads, and nothing can starve. Kernels before 6.12 ignore the slice.
