# With a few checkpoints of retention, a rebuild that barely outran the log lost its pinned targets

**Status: fixed.** Found by an independent check of [the fix for lost pins](storage-early-pin-is-lost-and-the-rebuild-never-ends.md), which does not cover this case. It loses no write.

**How it showed.** The load is 4,000 transfers a second with random ids, with 15 s of retention and a checkpoint every 6 s. A wiped replica copies at 1.14 times the log's rate. In two runs of three it went back from `checkpoint` to `segments` four or five times in 120 s, and its bytes left grew from 2 MB to over 10 MB. At 1.15 to 1.25 times, three runs of four lost targets. At 1.35 the copy ended, and without retention it gained steadily.

**Cause, as the code then stood.** `onPlanned` in `internal/replica/rebuild` pins early, for kept receipts, while the newest whole segments are still missing. The lease keeps neither those segments nor the log after the target, and with so small a gain the link cannot bring both in time. Each loss leaves more kept receipts to copy.

In the simulator, at 1.2 times the log's rate, the copy lost 15 pinned targets in 300 s. Ten times it had all the whole segments, but donors had trimmed the log. Five times it still lacked whole segments when a download became unavailable. Its bytes left grew from 0.3 MB to 3.3 MB. Without retention it ended in 136 s. Timing matters: at 1.15 times, the third pin held.

**Fix.** A copy pins early only at a moment from which it can finish: its whole segments are on the disk, or will arrive before they expire, or only the newest are missing and following gets no nearer.
It checks that at every step, and not only when a checkpoint appears. The copy at 1.2 times now ends in 215 s, and loses no target.

That rule alone was not enough. With 10 s of retention at 1.15 times, the copy lost two targets and had not ended after 900 s. Requests for receipts were in flight ahead of the last segments and the first log,
and the pinned copy asked for a fresh checkpoint, whose segments it then lacked. Now receipts wait for the segments, and an early pin asks for no checkpoint. That copy ends in 385 s.

**Tests.** `TestARebuildEndsWithAFewCheckpointsOfRetention` and `TestARebuildKeepsItsPinWithTwoCheckpointsOfRetention`, in `internal/testing/sim`.

**Cost.** Such a copy leaves its link idle for one round trip before the receipts.
