# `status --safe-to-stop` counted a replica that had just lost its peers

**Status: fixed.**

**Found by** an independent check of [an earlier fix](operator-safe-to-stop-counts-a-frozen-replica.md).

**How it showed.** In a cluster of three, one follower was cut off from its peers. Asked 0.2 s later, the command called the other follower safe to stop.

**Cause.** A replica's answer proved that its process ran, but what it said of its links was up to an election timeout old.

**Fix.** Before it says yes, the command makes a linearizable read at each replica, and counts only those that serve it. That also exposes a hung event loop.

**Test.** `TestNoReplicaIsSafeToStopBesideOneThatHasJustBeenCutOff` in `cmd/ledgerlog`.

**Cost.** One more call at each replica, and the command's whole timeout if a replica cannot serve the read. The column of plain `status` still goes by the reports alone.
