# Donors share a copy by fixed weights, and retransmissions are not taken for a queue

**Status: current.** The weight outside the quorum is [now 64](one-background-scheduler.md#what-matters-is-the-rate-of-the-work).

**The problem.** Three rules chose among a rebuild's donors, and two of them were opposites. A near donor went first, and the others yielded to it, unless it
was busy. A donor outside the quorum got eight shares. And rates were levelled by their jitter. [An earlier entry](prefer-donors-outside-the-quorum.md) had found
that on separate machines the choice made no difference that we could see. A fourth rule raised the minimum rate to correct the primary's catch-up throttle.

**The decision** (84fdf5b). Each donor has one delay-based controller, one input that tells it to back off, and a fixed weight: 8 if commits don't wait for
the donor, times 2 if it is in the receiver's site. Flows that share a bottleneck cut together, and a flow below its share grows faster. Yielding,
levelling, waiting for the near donor, the two penalty timers, the least share and the corrected minimum are gone.

## What we tried

The figures are from the fluid model in `internal/replica/rebuild/rate`. One of three equal donors replays the delays of a busy machine, and so overlooks some queues.

| A flow's growth is multiplied by | The busy donor's share |
|---|---|
| Its due share over its actual share, between 1/2 and 2 | 68% |
| The same, between 1/4 and 4 | 65% |
| The cube of that, between 1/4 and 4. **Kept.** | 44 to 46% |

Levelling had held that donor under 30%. **We gave that up,** and a near donor now supplies half of a copy where it had supplied nine tenths, so more traffic crosses between sites.
The link is used as before: 97 to 98%, with a queue of 0.8 ms at p99. A donor outside the quorum supplies 72%, where it had supplied 79%.

On real processes we could compare the two only on a starved machine, by running both at once. With 2 GB to copy, the old rules and the new took 92 and 79 s in `rebuild`,
and 73 and 66 s in `rebuild-far-site`. That shows no loss under stress, and says nothing about p99 on a quiet machine.

## What the old rules had hidden

**Three donors at once flooded a thin link.** The first rate is a guess, and each donor was asked for a full window. The replies of two donors waited so long behind the
first's that they were taken for dead. Waiting for the near donor had hidden this, except where there was no near donor. A window now starts at ten requests, and grows
by one with each reply, as in TCP's slow start.

**A full replica could stay full for ever.** With the new timing, a test of a barely large enough disk failed. The old code failed it too, at two sizes that the test
did not try. The receiver began every blob at once, and the partial files filled the disk, after which it fetched nothing. It now begins a blob only if there is room
to finish that blob and those before it. And the space that is held back for a copy shrinks as the last segments arrive.

## Retransmissions

Polls travel over TCP, so one lost packet delays all the polls of the next round trip. They then arrive together, and looked like a queue. The controller now counts such a group as one sample.

| Three donors | Link used before | After | Queue at p99, after |
|---|---|---|---|
| 20 ms away, 1% lost | 96% | 98% | about 2 ms |
| 80 ms away, 1% lost | 22% | 90% | 27 ms |

The last figure is a miss. With polls held up for much of the time, a real queue is noticed late. BBR's pauses of 200 ms cost 3 points of the link in the model, and needed no change.
Its probing for bandwidth can send only what our pacer has released.

## Entries that came twice

`TestEntriesOfVeryDifferentSizesArePulledOnce` allows 10% of duplicates, and 5 seeds of 60 exceeded that. The other seeds were not much better: the median was 7%.
A donor that had lately been given small entries had short response times. So it took another donor's large range for overdue and stole it, although there were new ranges
to fetch. Ranges are now stolen only by a donor that would otherwise be idle, as chunks always were. The median is 1.3%, and the worst of 60 seeds 7.3%.
