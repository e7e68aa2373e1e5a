# A cold start stalls if a quorum of the disks are more than eight eras behind

**Status: open.**

**How it shows.** One member stays away through more than eight cold starts. Then the power fails, that member returns, and two others are put back from images of the same [era](../../docs/protocol.md#eras) as its disk, which is not the log's first.
Only two disks have forgotten, and the other two hold every write. Yet no primary serves, and status says that the replicas hold two branches of the log. No write is lost.

**The cause.** A replica remembers where only eight eras began. So the three cannot tell the two from [a rival branch](storage-lost-branch-outranks-a-resume-by-a-slow-clock.md), and copy nothing from them.
If the two were rivals, the three would be the real cluster, and a copy would lose its writes.

**What was tried.** The stall used to need only one such disk, beside two blank ones. A replica now copies once the answers show that no quorum holds its own era. That does not help here, nor if most of the members that its log knows are silent.
A fix needs the start of every era, which the hard state has no room for.

**What to do.** Move the directory of one of the restored replicas aside, and start that replica empty. The cluster then restarts by itself. Do not resume without the two later disks: that would lose writes.

**The test** is `TestAColdStartEndsAlthoughAQuorumHasMissedManyResumes`, which is expected to fail.
