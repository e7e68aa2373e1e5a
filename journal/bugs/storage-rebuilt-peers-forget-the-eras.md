# A sound disk from version 4 could report lost writes once all its peers have been rebuilt

**Status: fixed.** The alarm was false. Nothing was lost, and the replica rebuilt by itself.

**How it showed.** In seed 972 at 0dc8963d, a replica stopped with "no peer remembers the first cold start". [Real processes do the same.](../checks/check-of-cold-starts-deltas-and-hedges.md)

| Second | In the seed |
|---|---|
| 0.52 | A cold start with two blank disks begins an era, at version 4. |
| 0.57 | Version 5 is finalised. |
| 0.99 to 5.16 | Each of the five disks is wiped, and rebuilt. |
| 11.61 | One disk is put back from an image that is older than that era. History has expired meanwhile. |

**Cause.** Only the stored start of an era shows whether an older disk's entries are in the cluster's log. A replica at version 5 takes no such starts from its peers (`compareEras`), so each rebuild loses one copy.
With no copy left, the old disk takes [the precaution for a gap in the eras](../eras.md): it logs that writes may have been lost, and sets all its data aside.
If a peer does remember, the replica still restarts and sets its state aside, because it has missed the finalising and a retention period. But it then reports no loss.

**Fix.** A disk from version 4 that copies a later checkpoint no longer takes a gap in the eras for a sign of loss, since peers at version 5 do not keep the eras.
It sets its state aside as it does when a peer remembers. Copying the starts of eras for ever was the other choice, but a wrong start has [excluded sound replicas](storage-undone-resume-excludes-a-sound-replica.md) before.
Seeds 1417 and 1000000824 had failed in this way at d0511150, and pass with the fix.

**Cost.** If such a disk really is of a lost branch, it keeps its state aside with a milder warning.

**Tests.** `TestASoundDiskFromVersion4ReportsNoLossAfterEveryPeerWasRebuilt` fails without the fix. `TestASoundDiskFromVersion4ReportsNoLossIfOnePeerRemembersItsEra` is the control.
