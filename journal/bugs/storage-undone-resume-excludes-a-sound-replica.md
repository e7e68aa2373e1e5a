# The stored start of an era outlives a resume that is undone, and can make a sound replica set its data aside

**Status: open.**

**How it shows.** An independent review found it by reading. It needs all of these:

- a `resume` from old images, which would lose committed entries;
- a power cut after a disk has stored the start of the new [era](../../docs/protocol.md#eras), and before any entry shows that the era has committed;
- a restart with the disk that holds those entries, which rightly undoes the resume;
- a replica that recovers later, and whose last commit is among those entries.

That replica takes itself for part of a lost branch. If it is so far behind that it needs a checkpoint, it sets its data aside and is rebuilt. The cluster's log loses nothing.

**The cause.** A replica stores an era's start as soon as it knows of the commit, which is before the commit is durable. Nothing takes the start back.

**What might fix it.** A replica could drop each start that its own later commits contradict, also when it installs a checkpoint. That has not been tried.

**The test,** expected to fail, is `TestTheStartOfAnEraThatWasUndoneExcludesNobody` in `internal/vsr`. It shows the false exclusion between two replicas. No whole cluster has been seen to reach it.
