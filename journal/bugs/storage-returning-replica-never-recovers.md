# A replica that returned with writes which a cold start had lost stayed `recovering` in silence, and later deleted them

**Status: fixed.**

**How it showed.** After a `resume` from an old image, two replicas returned with twenty lost transfers. They neither voted nor logged anything. Once the log had moved
on they copied a checkpoint, which deleted the only copies of those transfers.

**The cause.** Nothing expected a committed entry to be contradicted. Entries that did not join the log were dropped, entries at committed indexes were skipped without
a comparison, and an install never looked at the history that it replaced.

**The fix.** A replica now compares in four places: the primary's committed entries, entries pulled from a peer, a copied manifest against its own checkpoint, and
a copied history against its own last record. An uncommitted entry is no evidence. On a contradiction it moves its data to `set-aside-N`, logs an error, counts a repair,
and rebuilds as a blank replica. A marker makes the move survive a power cut. No rule of the specification changes: within the fault budget no contradiction
arises, and beyond it the outcome is a wipe.

**The tests** are `setaside.txtar`, `TestAReplicaStopsOnlyForACommittedFork`, `TestAnInstallRefusesToReplaceCommittedHistory` and `TestSettingAsideLosesNoFileAndLeavesNone`.
The simulator treats a set-aside within the fault budget as a violation.

**The cost.** The disk must hold both histories until an operator moves the old one.

**Review.** An independent review found that the first fix [made sound replicas set their data aside](storage-sound-replicas-set-their-data-aside.md).
A contradiction now counts only if it comes from a primary that keeps its quorum.

Two cases in which there is nothing to compare have [a page of their own](storage-returning-replica-keeps-nothing-aside.md).
