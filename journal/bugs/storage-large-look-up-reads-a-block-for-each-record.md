# A look-up of thousands of ids read a block once for each of its records, and so missed its deadline

**Status: fixed.** Found by seed 684 of the simulator, at b77ccc80.

**How it showed.** After all faults had ended, one replica needed 10.04 s for a look-up of 3,569 ids.

**Cause.** It read 2,801 records one at a time, and then the declined ones again.

**Fix.** A look-up with more candidates than one search holds in memory reads neighbouring records together. Smaller look-ups read as before, which leaves the other seeds as they were.

**Test.** `TestALargeLookUpReadsNeighbouringRecordsTogether` counts the reads of segments for 1,056 ids: 2,180 without the fix, and 356 with it.

**Cost.** None.
