# After a pruning, a question about a pruned time was answered for a later time

**Status: fixed.**

**How it showed.** An independent check recorded statements while it ran `archive prune` under load. One began at a time that stands for position 24,245.
It came back with no error, and began at 35,895, the first position that was left. A past balance at such a time was the balance at the end of the pruned history.

**Cause.** The search for a time lists the bucket, and finds the first record that is late enough. It then checked that the record before still existed, and inferred that this record was earlier.
But a cache of segment names answered that check, and a pruning tells no replica. The tests emptied the cache whenever they pruned.

**Fix.** The search reads the record before, and compares its time. So its answer rests on two adjacent records, and on no listing or cache. Otherwise it fails as `EXPIRED`.

**Test.** `TestAPrunedTimeIsNeverTakenForALaterOne` in `internal/archive/history`, and the mutant `pruned-time-is-a-later-one`.

**Cost.** One more read of the bucket for a time that falls between two segments.
