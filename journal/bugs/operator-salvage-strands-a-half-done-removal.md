# After a salvage, an interrupted `member remove` could not be finished

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** All replicas died after the roster had dropped a standby, and before its certificates were revoked. After a salvage, the rerun was refused with "the cluster does not have replica 3", and that key stayed valid.

**Cause.** A removal is known to be half done by the slot's entry in the directory. A new log struck that entry along with the addresses.

**Fix.** In a salvage or a restore, a slot that the roster lacks keeps an entry without addresses. Nobody dials or awaits the slot for that entry.

**Test.** `TestANewLogRemembersAHalfDoneRemovalButNoAddress` in `internal/archive/salvage`.

**Cost.** None.
