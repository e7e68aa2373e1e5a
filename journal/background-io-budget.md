# All background I/O is charged to one budget of disk time, which delays only look-ups and scrubbing

**Status: partly superseded.** Built in e2c12f2. The budget is now part of [the background scheduler](one-background-scheduler.md).

## The problem

An independent review counted seven schedulers that shared one disk and did not know of each other: a duty cycle for look-ups, another for
the scrubber, turns for flushes and compactions, the pre-check's limits, a donor's disk limit, the index's pacer, and paced deletion.
None had a metric. The review proposed one rate limiter with priorities, like RocksDB's, in place of all seven.

## What we built

`flow.IOBudget` is a hierarchical token bucket. Every job of six classes is charged to it, so an operator can see where a disk's time goes. Under overload, look-ups
and the scrubber get what the other classes leave of a quarter of the time, and never less than an eighth and a sixty-fourth. The turns are a property of two classes.

Its tokens are time. RocksDB's are bytes, at a rate that the operator sets. But our costliest reads are small and random, and a wrong setting would do harm on every day
without overload. Strict priority was not enough either, because a flush is nearly always due under overload, and the scrubber would never run.

The tests sweep jobs from 0.25 ms to 4 s. Each class gets its share to within 5% with short jobs, and none waits for more than 0.4 s.

## What stays outside, and why

These are arguments, and not measurements.

| Limiter | Why the budget does not replace it |
|---|---|
| The pre-check's queue | It is admission control: it refuses requests. Its refusals are one cause of the signal of overload. If that signal slowed the pre-check, it would cause more refusals, and so keep itself on. |
| A donor's disk limit | It was added for a disk whose throughput is capped, as cloud volumes are. Such a disk saves up its allowance while a reader pauses. So a donor that is busy for three quarters of the time still takes all the bytes. Only a limit on bytes helps, and the receiver must know that limit too. |
| The index's pacer | Merging must keep pace with new ids, whatever the disk's speed. Delaying it under overload would add runs, and so make every write dearer. |
| Paced deletion | It works below the file system's interface, on files that have no name any more. The loop never sees it. |

So the gain is smaller than the review hoped: four mechanisms became one, and all background work has metrics.

## Left open

The turns were measured with five replicas on one disk, and the cause behind paced deletion was never proved. Either may go if `steady` and `rebuild` on separate machines show no loss without it.
