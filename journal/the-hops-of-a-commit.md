# A commit's time is in sixteen wake-ups, and no one of them is worth a redesign

**Status: current.** It follows [the cost of an entry](the-cost-of-an-entry.md).

## The problem

At 02cad75c, `floor` had a p50 of 5.6 ms and a p99 of 10.9 in the rebuild, where the links take 2. Small steps had stalled, so the plan was to rebuild the path in the skeleton's shape.

## Method

[The experiments](the-hops-of-a-commit.patch) apply to 02cad75c, and the variable `X` lists them. They add two stages to the tracer, and switch between variants every 100 ms, in a shuffled order that all processes take from the wall clock.
So the variants of one run share its noise, and each gets 6 to 8 s. p50 repeats to about 0.05 ms, p90 to 0.15, and p99 only to about 1. All runs were unchecked.
"Intel" is 18 cores of a busy machine. "AMD" is 32 cores with one disk, whose host stole 1 to 7% of the time. Figures are for the primary's site.

## Each hop

These are means of the fastest 90% of writes, in µs beyond the links.

| Stage | Threads woken | Intel, in memory | Intel, on disk | AMD, on disk, 1% stolen |
|---|---|---|---|---|
| The generator's timer | 1 | 130 | 140 | 170 |
| The client's batch, and its writer | 1 | 110 | 140 | 220 |
| To the gateway | 1 | 130 | 150 | 250 |
| Until it is forwarded, which half the writes are | | 180 | 190 | 230 |
| Until the primary appends it | 1 | 400 | 440 | 490 |
| To the deciding voter | 3, with the emulator's two | 280 | 300 | 470 |
| Its log | 3: the log's thread, and the ends of the write and the flush | 80 | 400 | 730 |
| Back | 3 | 280 | 330 | 460 |
| Execution | | 180 | 190 | 310 |
| The neighbour's hash | 1 | 180 | 190 | 270 |
| To the port's thread | 1 | 100 | 110 | 180 |
| To the caller | 1 | 120 | 130 | 140 |
| **p50 with the links, ms** | 16 | **4.19** | **4.76** | **5.97** |
| The skeleton's p50, ms | about 10 | 2.79 | | 3.72 |

The skeleton's load polls, and has no client, so it lacks about 0.3 to 0.5 ms that no server can remove. **On the AMD machine the skeleton and those two stages alone exceed the target of 4.1 ms.**

A trace of the kernel's scheduler shows what a wake-up costs. On an idle core it takes 27 µs on Intel and 47 on AMD. But the kernel put 19% and 38% of the waking threads on a busy core,
although a third and a half of the cores were idle. Most of those waited until the other thread slept: 0.3 to 0.4 ms at p90, and 1 to 1.6 ms at p99. Sixteen such draws make the tail.
In tasks of over 0.6 ms on our own threads, a third of the time was work, half was preemption, and under 3% was the collector.

## What each change gains by itself

| Variant | Intel, in memory: p50 / p90, cores | AMD: p50 / p90, cores | |
|---|---|---|---|
| None | 4.19 / 5.25, 1.68 | 6.52 / 11.96, 1.95 | |
| Write first to the quorum's other site | 4.15 / 5.15, 1.65 | 6.43 / 9.89, 1.95 | **Kept** |
| Half the spacing of entries | 4.14 / 5.29, 1.70 | 6.59 / 10.50, 2.02 | |
| Twice the spacing | 4.34 / 5.26, 1.58 | 6.33 / 9.86, 1.91 | Withdrawn: see below |
| The primary's neighbour forwards at once; on AMD, with a timer for the spacing | 4.16 / 5.33, 1.70 | 6.80 / 12.40, 1.97 | |
| Time slices of 0.1 ms | 4.25 / 5.30, 1.69 | 6.63 / 10.74, 1.91 | |
| Every thread polls for 0.1 ms before it sleeps | 4.36 / 5.74, 2.07 | 6.17 / 9.78, 2.21 | |
| Only the loop's thread runs the loop | 4.30 / 5.45, 1.62 | | |
| A thread for prefetching | 4.18 / 5.23, 1.69 | | |
| Four requests in flight, for eight | 4.28 / 5.27, 1.64 | 6.50 / 11.57, 1.88 | |
| The primary and the far replica write their logs less often | | 6.32 / 9.29, 1.89 | The far site loses 0.8 ms |

The host's pauses fell unevenly on AMD, so its p90 says little. **Whatever sends sooner sends more packets, and the other stages take the gain back.**
Polling removes the replicas' own wake-ups, and so bounds what any arrangement of threads can gain: 0.35 ms of 6.5. That is why the path was not rebuilt.

A later run on Intel, on disk, had one follower of the near site down, as in a rebuild:

| Variant | p50 / p90 | Cores |
|---|---|---|
| With the order of writes | 4.74 / 6.28 | 1.80 |
| Without | 4.78 / 6.33 | 1.81 |
| A spacing of 250 µs, for 150 | 4.70 / 6.05 | 1.78 |
| **A helper thread** takes the jobs that went to goroutines. Go's scheduler made 37% of a replica's sleeps. | 4.68 / 6.07 | 1.77 |
| **And jobs of up to 0.4 ms stay on the loop's thread,** which only a job of 3 ms now drives them from | 4.61 / 5.93 | 1.77 |
| Time slices of 0.1 ms | 4.79 / 6.25 | 1.82 |

The wider spacing failed `TestSparesOnBarelySufficientLinksSetThePaceWithinASecond` at one moment of 24. A link's pace at the start of a backlog read 0.6 of the truth, where the credit allowed for 0.67. It now allows for 0.55.
It also took the score of grey faults with hedging clients from 3 misses to 6 or 7, where 4 are allowed. Those seeds were not traced. The spacing gains too little to be worth that, so **it stays at 150 µs.**

## A killed primary

An election took 13 to 20 ms, and clients saw a gap of 65 to 100. Linux frees a dead process's memory before it closes the sockets, so the peers heard nothing meanwhile.
The first 2 GiB of a replica's heap are now huge pages. In one pair of runs on AMD, with ten million accounts, the gap fell from 72 to 33 ms.
To suspect a primary after 20 ms of silence would have done as much, but steady runs on these machines had gaps of up to 22 ms.

## Posts

A witness's repeat of a mark waited for its next frame, which waits for its disk. It now leaves at once. In the simulator, with the reference links, syncs of 0.45 ms, and 8,000 posts and 8,000 other writes a second:

| | A post at the primary: p50 / p99 | At its neighbour | In the far site: p50 | Packets a second |
|---|---|---|---|---|
| Another write, for comparison | 3.14 / 3.58 | 3.28 / 3.74 | 14.32 | |
| All marks wait for a frame | 6.10 / 6.74 | 5.66 / 6.14 | 14.82 | 47,200 |
| **Only the gateway's wait** | 5.48 / 5.96 | 5.64 / 6.12 | 14.80 | 51,300 |
| None waits | 5.14 / 5.58 | 5.24 / 5.84 | 14.70 | 58,100 |
| A second witness | 5.80 / 6.78 | 5.74 / 6.30 | 14.76 | 48,000 |

In `day` on AMD, alternating within one run, the prompt repeat took p50 / p99 from 9.23 / 16.8 ms to 8.77 / 15.5. With no mark waiting, they were 8.98 / 16.5.

The primary's site still pays one round trip. [The entry on clocks](ask-the-clocks-after-a-post-arrives.md#why-the-primarys-site-keeps-its-round-trip) says why.

## The log's zeros

Until the first files are recycled, the log fills its next file with zeros. It did so as fast as its turns allowed, and all replicas began at the same moment. On one disk, that is 640 writes of 256 KiB back to back, every 3 s.
The zeros now keep pace with the log, and end when the current file is two thirds full.
In one pair of separate runs on AMD, the log's stage fell from 0.60 to 0.55 ms, and p99 from 9.9 to 9.3. The host stole 0.6% and 0.1%, so that proves little.
The budgets count the zeros that fall within their window, so two counts of bytes written moved by 5%, one up and one down. The total is the same.

## Together, and what binds now

**The targets are missed.** These are traced runs on AMD, on disk, at cdcc0eab, which still had the wider spacing. They are averaged over their variants, and have no paired run of 02cad75c.

| | Stolen | p50 | Steady p99 | p99 in the rebuild | The busiest replica's cores |
|---|---|---|---|---|---|
| `floor`, first run | 1.0% | 6.24 | 13.9 | 11.1 | 1.91 |
| `floor`, second run | 0.2% | 5.89 | 9.9 | 10.9 | 1.90 |
| The same load, with no limit on any link | 0.1% | 5.57 | 9.3 | | 1.86 |
| `day`'s payments, resolved after 4 s | 1.6% | 9.15 | 16.1 | | 2.41 |
| The skeleton | | 3.67 | 6.3 | | |

The generator was 1.0 to 1.4 ms late at p99 in all of these. In `floor` the way in and the reply each take 0.1 ms longer, and the emulator takes 3.6 cores and not 1.5. Probably its limit on a link brings the clients through the emulator too.

On Intel, in memory, p50 / p90 was 4.19 / 5.25 before all this and 4.18 / 5.24 after, in separate runs, and the primary's cores fell from 1.68 to 1.60.
So **the gains of 0.05 to 0.15 ms that show within a run do not show between runs.** A last run gave each of these variants 20 s:

| Variant | p50 / p90 / p99 |
|---|---|
| None | 4.18 / 5.24 / 7.2 |
| Time slices of 0.4 ms | 4.17 / 5.22 / 7.0 |
| Prefetching on the helper thread | 4.23 / 5.41 / 7.9 |
| … with those slices | 4.25 / 5.42 / 8.5 |
| … or with the port's thread never running the loop | 4.21 / 5.35 / 7.8 |

What binds is the number of wake-ups in series, on a kernel that makes a fifth to two fifths of them wait for a busy core. No function of the path takes over a tenth of the processor time.
Two stages could still go, and neither was built. Executing before the commit would hide execution and the neighbour's hash, 0.35 to 0.55 ms, but needs a cheap way to undo an entry.
Clients that wrote to the primary itself would save the forward, about 0.3 ms, but would double the primary's work for clients.
