# Wide holds stop writes on a small disk that is mostly free, and status advises less history

**Status: open.** Found by an independent check. It loses no write.

**How it shows.** 6,080 open holds of 256 legs made a disk of 250 MB refuse writes with 191 MiB free. Status advised keeping less history, which frees no holds. In the simulator, 1,646 such holds stop writes on disks of 16.8 MB that have 12.8 MB free, and 0.16 MB of history.

**Cause.** Every checkpoint stores the open holds, and `Machine.Footprint` counts them twice, since a cut stores them again. `internal/headroom` reserves two checkpoints in the floor, and two more in the ballast. So the headroom grows by eight times the holds' size, to 12.6 MB in the simulator's run. `adviseOnSpace` in `internal/status` does not know what the headroom is for.

**Fix to try.** Report the open holds' share of the headroom. If that exceeds the retained history, advise resolving holds or adding space. To reserve less, count the second copy only while a cut needs it, and refuse a cut that would not fit. No fix was tried.

**Test.** `TestLessHistoryIsAdvisedOnlyIfItMakesRoomBesideWideHolds`, in `internal/testing/sim`, is expected to fail.

**Cost.** None, since nothing has changed.
