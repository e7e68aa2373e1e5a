# The cost of an entry: fewer packets, frames and hand-offs

**Status: current.**

## The problem

At the reference load the busiest replica used 2.9 cores, and a skeleton with the same links, TLS and syncs used 0.8.
A profile with the kernel, on 18 cores of a busy machine, had these thousandths of a core at the primary:

| Background | Clients | Execution | Go's scheduler and wake-ups | Sending to peers | Reading peers | Waiting in epoll | The loop | The log |
|---|---|---|---|---|---|---|---|---|
| 293 | 329 | 209 | 286 | 202 | 121 | 131 | 390 | 128 |

## Reads were the largest part of the packets

Only 5% of calls are reads. But each replica began about a thousand rounds a second, with four or five packets each, and all took the urgent connection, whose reader and writer are goroutines.
They now take the connection for entries unless it queues, and wait up to 0.75 ms for a frame that leaves anyway. From version 7, all that one step sends to a peer is one frame, a *bundle*.

These are three runs of 6 s of `floor`'s steady load, unchecked, on a quiet machine of 32 cores. Latency is for the primary's site, in milliseconds.

| | The primary's cores | The link emulator's | Writes' p50 | Reads' p50 |
|---|---|---|---|---|
| Bundles, with reads on the urgent connection | 3.08, 3.03, 2.92 | 2.03, 2.22, 2.25 | 7.62, 5.79, 5.82 | 5.69, 4.57, 4.51 |
| **Reads ride on the commit's frames** | 2.47, 2.48, 2.43 | 1.66, 1.68, 1.65 | 6.11, 5.92, 5.98 | 5.34, 5.18, 5.15 |

The host disturbed the first run. A read pays about 0.6 ms, and is still faster than a write.

## The log asked for its file's times

After each sync the log checks that its file still has a name. It did so with `fstat`. From Linux 6.13, a file whose times have been read gets a new time at its next write, so every sync also wrote the inode.
`statx` can ask for the count of names alone. In `BenchmarkWrite/16KiB/direct/reused`, alternating on a busy machine, p50 fell from 390, 299 and 255 µs to 313, 198 and 173.
