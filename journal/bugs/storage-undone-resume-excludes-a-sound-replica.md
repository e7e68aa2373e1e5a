# The stored start of an era outlived a resume that was undone, and could make a sound replica set its data aside

**Status: fixed.**

**How it showed.** An independent review found it by reading. It needed all of these:

- a `resume` from old images, which would lose committed entries;
- a power cut after a disk has stored the start of the new [era](../eras.md), and before any entry shows that the era has committed;
- a restart with the disk that holds those entries, which rightly undoes the resume;
- a replica that recovers later, and whose last commit is among those entries.

That replica took itself for part of a lost branch. If it was so far behind that it needed a checkpoint, it set its data aside and was rebuilt. The cluster's log lost nothing.

**The cause.** A replica stores an era's start as soon as it knows of the commit, which is before the commit is durable. Nothing took the start back.

**The fix.** A process never forgets a commit, so a resume can be undone only after a restart. A starting replica now drops the start of any era whose commit its disk does not show.
If the era does commit, the replica records the start again, or learns it from a peer.

**The test** is `TestTheStartOfAnEraThatWasUndoneExcludesNobody` in `internal/consensus/vsr`.

**The cost.** None.
