# After many wide records, a quiet account's activity takes seconds

**Status: open.**

**Found by** an independent check of money.

**How it shows.** After 64,000 captures from a hold of 256 legs, each page of another account's activity took about 2 s on an idle cluster, and so missed a deadline of 1 s at every replica. After as many plain transactions of 256 legs, it took 0.6 s. A past balance and a statement's first page were as slow. The captures were measured at a5bef346, when their records listed every leg.

**Cause.** A posting list exists only for a full range of 65,536 positions, and `accountReader.findBefore` scans the rest. `piece.work` counts positions and not legs, so one step scans it all, and the page cannot end early.

**Possible fix.** Count legs in `findBefore`, and list the open range once it has many legs. No fix has been tried yet.

**Test.** `TestAStepOfActivityScansNoMoreLegsThanItsBudget` in `internal/archive/history` is expected to fail.
