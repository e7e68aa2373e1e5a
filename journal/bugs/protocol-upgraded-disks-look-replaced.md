# Sound disks from an earlier build look replaced if their watermarks could not be written, and a cold start then stalls

**Status: open.**

**How it shows.** An independent review ran three replicas on a build from before [the rule on replaced disks](../old-machines.md), with the watermarks' devices full.
It stopped them all, and started the present build. No roll call began, although `status` said "restarting by roll call". No write was lost.

It takes so many such disks, and blank ones, that the others are no majority. With working watermarks, or with none, the same upgrade restarts by itself.

**Cause.** The earlier build drew a new id for a disk that was not vouched for, and put that id in the disk's seat. But it stored the id only after writing a watermark.
So the seat names an id that the disk does not have, and the present build takes the disk for one that was replaced.

**What to do.** Upgrade one replica at a time, which gives each a seat with its stored id. If the cluster has already stalled, start the earlier build again.
Or stop one replica, and run `ledgerlog resume` without it.

**What to try.** A disk could take its origin from its own log's seat, at its first start on the present build. But the control file does not say which build stored the id,
and at any later start that would let a replaced disk pass for its successor. So a fix needs a mark in the control file, and a change to the specification. It has not been tried.

**Test.** `TestDisksWhoseIDsAnEarlierBuildNeverStoredRestartTheCluster`, which is expected to fail.
