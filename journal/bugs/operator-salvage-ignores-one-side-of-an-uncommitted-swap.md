# `salvage` counted only the new members of a change that may not have committed

**Status: fixed.**

**Found by** reading the code. It was not reproduced on running replicas.

**How it showed.** If a log ended in such a swap, and only its new members had a quorum of disks, the command would refuse, and advise `resume`, which needs a quorum of the old members too. After such a removal, it would not ask about the removed slot, unless the cluster file listed that slot.

**Cause.** The checks took the members from the log's last entry.

**Fix.** They count the members on both sides of the change, as the protocol does. The new log keeps the change, because the lost disks may have committed it. That loses nothing even if the change demotes or removes the survivor: real processes founded a log on the disk of a standby, and on that of a removed replica.

**Test.** `TestASwapThatMayNotHaveCommittedIsKeptAndBothItsSidesCount`.

**Cost.** None.
