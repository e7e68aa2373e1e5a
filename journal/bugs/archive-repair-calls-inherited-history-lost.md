# `archive repair` called a restored log's inherited history lost

**Status: fixed.** Found by an independent check of the operator's tools.

**How it showed.** The bucket went back to before a restored log's first upload. After a repair every record could be read, but `repair` exited with 2, and `verify` named an object that had never existed.

**Cause.** A restored log begins with a gap, which the bucket had lost. `AllLosses` took every position with no segment or gap of the log's own for lost, even where a predecessor held it.

**Fix.** What a log inherits is no loss of its own. If the predecessor lacks it too, it is that log's loss, as before.

**Test.** `TestHistoryThatAPredecessorHoldsIsNoLossWithoutTheHeirsGap`, in `internal/replica/archiver`.

**Cost.** None.
