# New segments overwrite the files of expired ones

**Status: current.**

## The problem

`capacity` had never been run on a disk. On a quiet machine of 32 cores, whose disk stores 2.1 to 2.7 GB/s in a short test, it carried **0.66, 0.53 and 0.66 million** transfers a second, with the cores 40% busy and a p99 near a second.

We read the kernel's counters on another machine, where the rate fell too. The file system discards freed blocks, and once history began to expire, discards were under way for 1.4 to 2.1 seconds in each second. A write then took 5 ms, and not 1.
A discard took 1 to 8 ms whether it freed 1 MiB or 8. So the [paced deleter](page-faults-and-deletion-off-the-commit-path.md), with its steps of 1 MiB, freed about 200 MB/s where 450 expired, and the backlog filled the disk.

## What we did

- **A segment's draft takes the file of an expired segment,** as the log does with its own files. Nothing is allocated, freed or discarded. In memory, that also spares the kernel the clearing of new pages.
- **The deleter's step grows with its backlog,** up to 16 MiB.

| What could go wrong | The rule |
|---|---|
| A reader, a backup program or a hard link still has the old segment. | The file is reused only if it has one name, and the kernel grants a lease, which shows that no other handle is open. |
| A power cut brings back the old name with new contents. | The directory is synced between the renaming and the first write. |
| A spare takes space that a full disk needs. | There are at most six, within a sixteenth of the free space. They have temporary names, so any release deletes them at its start. |
| The old file is longer. | A commit cuts it off, so the file ends as a new one would. |

A third of the simulator's seeds recycle every blob.

## The gain

One pair on 18 cores and a disk that others shared, with a million accounts and 500 MB retained. The two changes were not timed apart.

| At the peak | Before | After |
|---|---|---|
| Million transfers a second | 0.79 | 1.20 |
| Longest gap, ms; new views | 383; 2 | 42; 0 |
| Seconds of discards in a second | 1.4 to 2.1 | 0.3 to 0.6 |

The old server also ran out of space in its last seconds, which lowers its rate.

## A wrong guess

**"Discards explain the quiet machine too."** With the change, it carried 0.70, 0.50 and 0.37 million, while its host took 3 to 10% of the cores. Its counters, which we had not read before, show a throttled disk.
It writes about 1,000 MB/s for 8 to 20 seconds, and then a flat **290 to 400 MB/s,** at 6 to 10 ms a write. In two of the three runs that began before anything was discarded.
Five replicas that each write 127 bytes for a transfer get 0.58 million from 370 MB/s. So `capacity` is at that disk's own limit, and the change gained nothing there.

## What binds now

On 18 cores, the disk was then busy all the time, with 1.5 GB/s of reads and writes together. About 40% of that is reads, mostly thinning's. The remaining discards are the index's runs, and the segments that a burst of expiry frees beyond six.

**Not built:** sifting a segment while it is still in memory, which would save thinning's read if every id is a UUIDv7. Any random id leaves a receipt, which is too much to hold until expiry, so the reference load would gain nothing.
