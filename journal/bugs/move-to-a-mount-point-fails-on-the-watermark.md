# `move --to` a mount point copied everything, and then failed on the watermark

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** The replica's user could not write beside the new directory. Each rerun repeated the whole copy, and failed again.

**Cause.** A start goes on without a watermark that it cannot write, but the move demanded one.

**Fix.** The move says that it keeps no watermark there, and goes on. It first compares the directory with the old watermark, so an old image still counts as a copy.

**Test.** `TestAMoveToAPlaceWithoutAWatermarkSucceedsAndHidesNoOldImage`.

**Cost.** None.
