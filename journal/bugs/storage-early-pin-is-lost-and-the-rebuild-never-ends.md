# A rebuild at 1.6 times the log's rate can lose ground for as long as the load lasts

**Status: open.** An independent check of rebuilds found it.

**How it showed.** One replica was wiped under 3,000 transfers a second with random ids, and its copy was limited to 1.6 times the log's rate. With checkpoints every 256 KiB, segments of 64 KiB and 15 s of retention,
the bytes left grew from 1.2 MB to over 6 MB in 150 s. The copy ended in 50 s without retention, and in 30 s at 2.5 times the log's rate. Nothing was lost. Default sizes were not tried.

**Cause.** This comes from reading, and has not been traced. `onPlanned`, in `internal/rebuild/copy.go`, pins its target once the oldest whole segment is on the disk, although newer segments may be missing.
The log is staged only after those have arrived. If the donors drop the log after the target meanwhile, the target is lost, and the copy begins to measure again while the kept receipts grow.

**Fix to try.** Stage the log from the moment of the pin, and fetch the target's missing segments oldest first. No fix has been attempted.

**Test.** `TestARebuildEndsAlthoughManySegmentsAreRetained`, in the simulator, is marked as expected to fail. It copies at 1.4 times the log's rate, since the simulated copy ends at 1.5 and 1.6.
In 150 s the copy goes back from the checkpoint to the segments 17 times, and the bytes left grow to 9 MB.

**Cost.** None yet.
