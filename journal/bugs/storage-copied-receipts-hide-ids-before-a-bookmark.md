# After an interrupted copy and a crash, one replica executed a retry as a new payment

**Status: fixed.**

**Who found it.** An independent reading of the storage code. A test of the state machine then confirmed it. It was not seen on a running cluster.

**How it showed.** A copy indexed a peer's kept receipts, and the log then overtook the copy. The process died before the index had deleted those runs. After the restart,
a retry with a UUIDv7 id took a new position. That replica would have diverged, and two such replicas would have confirmed each other's wrong answer.

**Cause.** A restart that skipped to a bookmark did not index a segment whose positions the index already covered. But a run made from kept receipts covers its positions without their UUIDv7 ids.

**Fix.** A restart indexes every segment that it replays. Every start drops the replica's own ids after the checkpoint anyway, so the shortcut had only ever applied to ids from a copy.

**Test.** `TestKeptReceiptsOfAnInterruptedCopyHideNoIDBeforeABookmark`.

**Cost.** None on an ordinary restart.
