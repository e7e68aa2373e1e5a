# The tail of a day: posts get their own requests, and the collector runs less often

**Status: current.** It follows [the hops of a commit](the-hops-of-a-commit.md), and uses that entry's method.

## The problem

At e3f153ca, `day` had a steady p99 of 14.6 ms in the primary's site, where `floor` had 9.9. Nobody had attributed its slowest writes.

## Method

[The experiments](the-tail-of-a-day.patch) apply to e3f153ca. Variants alternate every 100 ms within one traced, unchecked run, unless a table says otherwise. Each traced write was also matched with the jobs, the long turns and the collections that overlapped it.
"Intel" is 18 cores of a busy machine, with data in memory. "AMD" is a quiet machine of 32 cores, on disk, whose host stole at most 0.4%. Figures are milliseconds, for the primary's site.

## A post delayed the writes that shared its request

The gateway keeps requests with posts apart from the others, since a post in the primary's site [waits for a round trip](ask-the-clocks-after-a-post-arrives.md). But the Go client had already mixed the calls, and a request is answered as a whole.
A fifth of `day`'s writes are posts, and about half of all writes waited. The client now keeps two open batches of writes, paces them as one, and sends both in one packet, with the posts last.
The load generator, which merges calls that are due together, keeps posts apart too.

| p50 / p90 / p99 | Mixed | **Apart** | The primary's cores |
|---|---|---|---|
| Intel | 7.36 / 10.03 / 13.75 | 5.67 / 8.84 / 15.05 | 1.84, 1.82 |
| AMD | 8.73 / 11.42 / 15.45 | 6.81 / 9.94 / 13.76 | 2.33, 2.32 |
| AMD, again | 8.62 / 11.13 / 14.44 | 6.85 / 10.03 / 13.75 | 2.37, 2.36 |
| AMD, with more garbage | 8.53 / 11.01 / 14.70 | 6.74 / 9.71 / 12.74 | 2.32, 2.40 |
| AMD, with more garbage, again | 8.07 / 10.47 / 13.70 | 6.36 / 9.26 / 11.89 | 2.14, 2.16 |

On Intel a few stalls of the whole machine decided p99. Three more variants there, with posts apart, gained nothing at p50 or p90:
a second witness (5.95 / 9.21 / 13.60), marks that never wait for a frame (5.86 / 9.17 / 13.79), and no spacing for an entry with a released post (5.96 / 9.17 / 13.22, with 30% more entries).

No one kind of background work stood out: on AMD, checkpoints, thinning and compaction were at most 1.7 times as common among the slowest writes as among all. Expiry and the size of entries were not examined. A caller that puts posts and transfers in one call still waits for both. Fronts were not changed or measured.

## The collector

A replica allocates about 90 MB a second, in many small places, and was collected every 1.3 s. Marking takes only 3 to 9 ms, but it uses every idle processor, and each of its two pauses waits for any thread that the kernel has preempted.
On AMD, 5 to 7% of all writes came near a collection at one of the four near replicas, and 19 to 27% of the slowest 1%.

These are separate, alternating runs on AMD, with posts apart.

| p99 | 128 MiB of garbage | 768 MiB |
|---|---|---|
| `day`, steady | 13.76, 13.75 | 12.74, 11.89 |
| `floor`, steady | 10.15 | **18.68**, 9.52 |
| `floor`, in the rebuild | 10.86 | 10.91, 10.56 |
| The primary's peak memory in `floor`, GB | 1.78 | 2.60, 2.56 |

The first run with 128 MiB timed out while it made the preload. The 18.68 is the machine's first whole run. It had 165 turns of over 2 ms with a page fault, where later runs had about 20 or fewer.
Probably the host had not backed that memory yet. So more garbage has a price, once after each start. Part of the difference in `day` is noise too: leaving out the writes near a collection takes only 0.3 to 0.6 ms off p99.

**A replica now allows 512 MiB,** but at most half its own live heap and 1/32 of the machine. That avoids three collections of four, for less memory than was measured. It has no pair of runs of its own. Small heaps, small machines and fronts are as before.

## The lab's own hops

A step that limits one replica's link sent *every* route through the emulator, since the victim is chosen only at run time. So each call took two hops that no real network has.
With `direct_clients`, which `floor`, `day` and `long` now set, clients bypass the emulator within their site. **That is no gain for users,** and earlier figures of those scenarios include the hops.
The change has no pair of runs. The emulator now takes about 1.3 cores on Intel, and took 3.6 on AMD. The two replicas of a site still reach each other through it.
To exempt their routes would need a victim that is known before the start, and the first primary is as often in one near site as in the other.

## Not landed: a background job yields as it begins

On AMD, 22 to 37% of the slowest writes met a turn of over 1.5 ms. In nearly all turns of over 2 ms, away from collections, the kernel had preempted the thread, although half the cores were idle.
A background job's thread wakes with the default slice, so it can preempt the turn that started it, and asks for its long slice only afterwards. One `sched_yield` at that point gives the core back.
With both threads on one core, 17 of 600 turns were held up without the yield, and 1 of 600 with it. This is one run of `floor`'s steady load on Intel, with 512 MiB of garbage and 15 s for each variant:

| Variant | p50 / p90 / p99 | p99 in the near site | Preempted turns of over 1 ms, a second | The primary's cores |
|---|---|---|---|---|
| None | 4.37 / 5.58 / 9.11 | 11.39 | 13.9 | 1.63 |
| An idle job yields once | 4.35 / 5.48 / 9.72 | 10.62 | 7.4 | 1.68 |
| It yields twice, and a promoted job once | 4.34 / 5.38 / 8.03 | 9.16 | 7.6 | 1.66 |

**This is the best lead that is left.** It did not land because it has not run on a full machine, where each yield may cost a background job a whole slice, and so lower the capacity.
The patch also yields by a raw system call, which would hold up the collector's pause. Use an ordinary one.

## What binds now

**The targets are still missed.** On AMD, with posts apart and 768 MiB of garbage, `day` had a steady p99 of 11.9 and 12.7, where the target is 10. Its rebuild was not run.
The better run of `floor` had 5.6 / 9.5, 10.6 in the rebuild, and 1.93 cores with the tracer.
A post in the primary's site takes about 2.7 ms longer than another write at p50, and the tail of both is preemption.
