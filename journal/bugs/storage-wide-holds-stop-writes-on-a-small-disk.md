# Wide holds stopped writes on a small disk that was mostly free, and status advised less history

**Status: partly fixed.** Found by an independent check. It lost no write.

**How it showed.** 6,080 open holds of 256 legs made a disk of 250 MB refuse writes with 191 MiB free. Status advised keeping less history, which frees no holds. In the simulator, 1,646 such holds stop writes on disks of 16.8 MB that have 12.8 MB free, and 0.16 MB of history.

**Cause.** Every checkpoint stores the open holds, and a cut stores them again. `internal/replica/headroom` reserves two checkpoints in the floor, and two more in the ballast. So the headroom grows by eight times the holds' size. Status did not know what the headroom was for, and the manual did not say.

**Fix.** A replica reports the part of its headroom that is for checkpoints. If that exceeds the retained history, status gives both sizes, and advises adding space. The manual gives the holds' share.

**The headroom is unchanged,** so such a disk refuses writes as early as before. The reserve is what lets a full cluster restart and delete history. Counting a cut's copy in only one of the two checkpoints would save a quarter.
Leaving it out would save half, but the primary would then need a second admission rule, for cuts. Either way most of this disk would stay reserved, so neither was built.

**Test.** `TestLessHistoryIsAdvisedOnlyIfItMakesRoomBesideWideHolds`, in `internal/testing/sim`. `TestWideHoldsStopNoWritesOnADiskThatIsMostlyFree` is expected to fail.

**Cost.** None.
