# After a salvage, `status` blames the salvaged replica if another still runs on its old directory

**Status: fixed.**

**How it showed.** An independent check salvaged one survivor, and left the other on its old directory. `init` timed out, and said to check `status`. That showed the *old* log, advised a salvage,
and told the operator to check the directory of the salvaged replica. The runbook said that an old directory is refused, which is true only once the new log has been founded. No data was harmed.

**Cause.** Status goes by the best informed replica, and prefers one with history. A salvaged disk reports none until its log is founded.

**Fix.** Unless it serves clients, a replica ranks last if another's log was salvaged from its log. Status then says to move the old directories aside, and names the replica that has one.
`init` itself still only times out, and the blank replicas' own remarks still speak of a salvage.

**Test.** `TestASalvagedLogIsShownAndNotItsPredecessor`.

**Cost.** None.
