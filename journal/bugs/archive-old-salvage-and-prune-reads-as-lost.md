# History that was pruned from a salvaged log counted as lost

**Status: fixed.** An independent check of the upgrade from e27a0155 found it.

**How it showed.** e27a0155 salvaged a log whose archive trailed, and later pruned the new log. After the upgrade, `archive verify` and `archive repair` named a missing object that had never existed.
Reads of that range got `NOT_READY` for ever, in place of `EXPIRED`. Nothing was lost.

**Cause.** An origin without `Inherits` was taken to inherit all that the two logs share. But a salvaged disk is ahead of its archive. The new log had archived the rest itself, and its own pruning had given that up.

**Fix.** The first audit records how far the predecessors' archives reach, as a new origin does. Until then, each predecessor answers only for what its own archive shows it to have reached.
That audit reads more of the earlier logs, so its failure no longer stops a backup.

**Test.** `TestWhatASalvagedLogHasPrunedOfItsOwnIsNoLoss`, in `internal/replica/archiver`.

**Cost.** Suppose that e27a0155 began a log, and that before the upgrade the bucket lost the predecessor's newest objects without a trace. That history then counts as given up, as it did for e27a0155, because such an origin does not say how far the predecessor had come.
