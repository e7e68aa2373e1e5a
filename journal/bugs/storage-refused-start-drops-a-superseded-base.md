# A start that refused a log of a later release still deleted one file

**Status: fixed.** Found by the simulator's seed 1000001055.

**How it showed.** A replica had discarded its state and installed a checkpoint. A start refused its log for an unknown entry, but `wal/base` was gone. The checkpoint had superseded that file, so nothing was lost.

**Cause.** The file was dropped before the log was scanned.

**Fix.** It is dropped only after a scan has succeeded.

**Test.** That seed, in `TestPaymentSeeds`.

**Cost.** None.
