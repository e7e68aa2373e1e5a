# `archive repair` called a restored log's inherited history lost

**Status: fixed.** Found by an independent check of the operator's tools.

**How it showed.** The bucket went back to before a restored log's first upload. After a repair every record could be read, but `repair` exited with 2, and `verify` named an object that never existed.

**Cause.** A restored log begins with a gap, which the bucket had lost. `AllLosses` takes every position with no segment or gap of the log's own for lost, even where a predecessor holds it.

**An attempt, undone.** b2a3ad40 counted nothing that a log inherits as its own loss. An independent check found that `verify` then passed a log which had lost its own descriptor of shared history, although a restore to such a position failed.

**Fix.** A listing cannot tell a lost first gap from a lost first descriptor, so `verify` still reports both. A repair writes a gap for the positions that the log lacks and no longer retains, and for which an earlier log has segments. Reads, restores and `verify` then all use those segments.

**Test.** `TestARepairWritesTheHeirsGapAgain`, in `internal/replica/archiver`. It replaces a test that expected `verify` to pass with no repair. `TestAnHeirsOwnDescriptorOfSharedHistoryIsALoss` guards against that attempt.

**Cost.** What the earlier log has pruned still counts as lost without the gap, until the later log is pruned too.
