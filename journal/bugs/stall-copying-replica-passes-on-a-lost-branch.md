# Two replicas passed a lost branch back and forth, if their copies were slow

**Status: fixed.**

**How it showed.** An independent check of [the fix for a restored cluster](stall-lost-branch-without-an-era-lingers.md) restored all five machines from images, on real processes. One disk returned with the lost writes, and a blank replica started while that one copied the cluster's checkpoint.
Each set its data aside in turn, six times in a minute, and neither voted. Two lost disks that returned three seconds apart did the same.

**The cause.** A replica behind the cluster's trimmed log was contradicted only at the end of its copy. [The earlier fix](stall-lost-branch-without-an-era-lingers.md) trusted it as a donor as soon as it had found the primary,
although it had compared nothing. That fix's tests copied in no time.

**The fix.** A donor without a vote is unchecked until it has matched its primary's log through its own commit, unless it follows the caller of a roll call that it has answered. A replica that has a primary takes no entries and no checkpoint from an unchecked donor.
But that donor may hold the only sound copy. So a replica that has received no data for five seconds turns to unchecked donors too, until its rebuild ends.
The [list of cold starts](storage-retention-hides-a-lost-branch.md) also contradicts the returning replica before its copy, and not after.

**The tests** are `TestABlankReplicaCopiesNoLostBranchFromAPeerThatIsStillCopying` and `TestARebuildEndsAlthoughOnlyUncheckedDonorsCanHelp`.

**The cost.** A replica that is catching up serves only blobs. A rebuild that only such a replica can help waits five seconds. After such a wait a replica may still copy a lost branch, and then sets that copy aside.
