# `archive repair` calls a restored log's inherited history lost

**Status: open.** Found by an independent check of the operator's tools.

**How it shows.** The bucket goes back to before a restored log's first upload. After a repair every record can be read, but `repair` exits with 2, and `verify` names an object that never existed.

**Cause.** A restored log begins with a gap, which the bucket has lost. `AllLosses` takes every position with no segment or gap of the log's own for lost, even where a predecessor holds it.

**An attempt, undone.** b2a3ad40 counted nothing that a log inherits as its own loss. An independent check found that `verify` then passed a log which had lost its own descriptor of shared history, although a restore to such a position failed.
A false pass is worse than a false alarm. A listing cannot tell a lost first gap from a lost first descriptor, so the fix to try is for the repair to write that gap again.

**Test.** `TestHistoryThatAPredecessorHoldsIsNoLossWithoutTheHeirsGap`, in `internal/replica/archiver`, is expected to fail. `TestAnHeirsOwnDescriptorOfSharedHistoryIsALoss` fails with that attempt.

**Cost.** None, since nothing has changed.
