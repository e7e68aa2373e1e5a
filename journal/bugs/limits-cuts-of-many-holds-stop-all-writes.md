# With many open holds, a cut that follows another stops all writes for seconds

**Status: open.**

**Found by** an independent check of the limits.

**How it shows.** With 10 million open holds, a cut took about 13 s to become readable, and the next was allowed after 10 s. Nothing then committed for about 3 s, and once the primary was replaced. If each cut waits until the last is readable, the longest pause is 90 ms. No write is lost.

**Cause.** `cutRowsPerMillisecond` assumes that a cut is written several times faster than its pause, but a hold took 1.3 to 1.9 µs. `Store.Stalled` stops execution once two checkpoints with new cuts are pending.

**Possible fix.** Have the primary refuse a cut while an earlier one is unwritten. No fix has been tried yet.

**Test.** `TestTransfersGoOnWhileCutsComeFasterThanTheyAreWritten` in `internal/testing/sim` is expected to fail. A slow lane for checkpoints stands in for the holds.
