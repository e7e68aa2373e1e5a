# With two replicas blank, status promised that a third empty directory would restart the cluster

**Status: fixed.**

**Found by** an independent check of the manual.

**How it showed.** Two replicas were blank and a third was down. Status said to start that one, "on an empty directory if its disk is gone, and the cluster will resume by itself". The cluster then stayed stalled, and an operator might have given up the one disk that could restart it.

**Cause.** The advice for silent members did not count the disks with history. A replica that was merely cut off gave it too, about four peers that were running.

**Fix.** While the members in reach have too little history, status says to keep every disk, and how many more must have their data. It also names silent standbys that would block the restart.

**Test.** `TestStatusAdvisesOnlyWhatRestartsTheCluster`.

**Cost.** None.
