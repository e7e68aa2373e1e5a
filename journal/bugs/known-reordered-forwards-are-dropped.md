# On links that reorder frames, the primary silently drops each forwarded write that a later one has overtaken, so a sound quorum does not carry the load

**Status: open.**

**How it showed.** On simulated links that reorder frames, writes end as unknown although every replica is sound. TCP keeps the order, so a deployment
can meet this only when a connection is replaced. The seeds avoid it, because `endFaultsWithin` stops the reordering.

**Cause.** `recordIfNew` in `internal/replica/sequencer.go` remembers only the highest serial of each gateway, so an attempt that was overtaken looks
like a repeat.

**Fix.** None has been tried yet. Remember a window of serials, and then let the seeds reorder again.

**Test.** `TestAForwardThatWasOvertakenIsAnswered` in the simulator, which is expected to fail: `scripts/known-bugs -v
known-reordered-forwards-are-dropped`.
