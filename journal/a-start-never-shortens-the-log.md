# A start falls back on an earlier checkpoint only if that leads to the newest

**Status: current.**

A start used to take the newest checkpoint that it could load. But the log before a committed checkpoint may be trimmed, and the segments that it has thinned are deleted at once.
So one bad bit could [erase an intact log](bugs/storage-fallback-after-a-full-disk-erases-the-log.md), or [stall a cluster](bugs/storage-fallback-checkpoint-stalls-for-ever.md).

The rule is now that the protocol sees the same log, whichever checkpoint execution starts from.

## A damaged part

Only the chosen options were built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Never fall back | The simplest. But a checkpoint may be committed on one disk only, and a replica that could have repaired itself would wait for peers that cannot help. |
| Delete the earlier marker when its log or segments go | Each deleter has to remember that, and a corrupt entry or a directory of an earlier release leaves the same gap. |
| Keep the earlier checkpoint's log and segments | A full disk trims that log because it needs the space. |
| **Check at the start that the entries and segments are there** | Chosen. It asks the disk, and so covers every cause of a gap. |

## A damaged manifest

The manifest has the log's base, with the roster. Without it the log cannot be opened, and a replica that has not opened its log cannot ask for a repair.

| Option | Why not |
|---|---|
| Fetch it from peers before the start | In a cold start the peers may be waiting in the same place. A small manifest is one chunk, so three damaged copies could not repair each other. |
| Store only the base a second time | The log survives, but nothing says which files the checkpoint needs, and the same three copies stall for good. |
| Refuse to start | One bad sector would need an operator. |
| **Store the manifest in its marker too** | Chosen. Earlier releases read only a marker's name, so this needs no cluster version. |

If both copies are lost, and the log does not reach the marker's entry from an earlier checkpoint, the disk has forgotten. It now says so, and counts as blank until it is seated again.
Its stranded entries are still discarded, as those after a corrupt entry are.
