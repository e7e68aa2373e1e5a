# With a few checkpoints of retention, a rebuild that barely outruns the log loses its pinned targets

**Status: open.** Found by an independent check of [the fix for lost pins](storage-early-pin-is-lost-and-the-rebuild-never-ends.md), which does not cover this case. It loses no write.

**How it shows.** The load is 4,000 transfers a second with random ids, with 15 s of retention and a checkpoint every 6 s. A wiped replica copies at 1.14 times the log's rate. In two runs of three it went back from `checkpoint` to `segments` four or five times in 120 s, and its bytes left grew from 2 MB to over 10 MB. At 1.15 to 1.25 times, three runs of four lost targets. At 1.35 the copy ended, and without retention it gained steadily.

**Cause.** `onPlanned` in `internal/rebuild` pins early, for kept receipts, while the newest whole segments are still missing. The lease keeps neither those segments nor the log after the target, and with so small a gain the link cannot bring both in time. Each loss leaves more kept receipts to copy.

In the simulator, at 1.2 times the log's rate, the copy lost 15 pinned targets in 300 s. Ten times it had all the whole segments, but donors had trimmed the log. Five times it still lacked whole segments when a download became unavailable. Its bytes left grew from 0.3 MB to 3.3 MB. Without retention it ended in 136 s. Timing matters: at 1.15 times, the third pin held.

**Fix to try.** Pin the target whose whole segments are all on the disk, before moving to the next one. Or let the lease keep the few segments that are missing. No fix was tried.

**Test.** `TestARebuildEndsWithAFewCheckpointsOfRetention`, in `internal/testing/sim`, is expected to fail.

**Cost.** None, since nothing has changed.
