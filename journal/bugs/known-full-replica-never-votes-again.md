# A replica whose disk was full never voted again after retention was lowered, although it voted at once if its directory was emptied

**Status: partly fixed.**

**How it showed.** Two minutes after retention was put back, the replica was still `full`. This showed only on disks that are little larger than the
headroom. `TestAFullReplicaCatchesUpWhenRetentionFitsItsDiskAgain` passed because it wiped that replica itself.

**Cause.** A full replica freed only expired segments. Its old write-ahead log and its own checkpoints went only when a newer checkpoint was installed,
and that copy could not end while the disk was full.

**Fix.** A copy that keeps waiting for space makes the replica discard its checkpoints, its index and its committed entries (`internal/replica/discard.go`).
It does so only after it has deleted expired history for a quorum's later checkpoint, so those files could no longer be executed or salvaged anyway.

The obvious fix was to let the replica wipe itself. That would spend one of the two forgetful disks without any operator knowing, and two real wipes would then leave too few disks for a cold start.
Instead the replica first stores its last committed entry's point and roster in `wal/base`. It keeps its hard state and all later entries too. So it reports the same log as before, and no rule of the protocol changes.
It votes only after it has installed a checkpoint.

**Tests.** `TestAFullReplicaCatchesUpWhenRetentionFitsItsDiskAgain` no longer wipes anything, and has small transfers too. `TestAFullReplicaForgetsNothingWhenItMakesRoom` cuts the power at every step, and then needs that disk for a cold start.
`hostile/full-disks` has its disks of 55 and 115 MB again. The small one is enlarged only for the last part, in which another program takes every byte: a disk below its headroom has no ballast, whether or not it began blank.
A review accepted that step: the last part keeps the 95 MB that it had, and `hostile/no-ballast` tests a smaller disk.

**Cost.** The replica restarts within its process, and indexes its retained history again, which takes an hour or more at 2 TB. Until it has installed a checkpoint, it knows no revocations, like a blank replica.
`wal/base` is a new file. An older build ignores it, and so takes such a disk for a blank one.

**Review.** An independent review lost no write. A replica discards only for a checkpoint that a quorum of *other* replicas holds, so the newest such checkpoint always keeps its quorum.
The seeds do not reach this path, so `TestNoWriteIsLostIfTwoReplicasDiscardAndTwoAreWiped` does: it leaves one disk with state, and cuts the power at random moments.
`TestADiscardedReplicaThatLosesItsBaseClaimsNoHistory` covers the loss of `wal/base`, of which there is one copy. The documents had promised more than the fix gives, and now state what remains.

**A second fix.** Every replica keeps its log from the checkpoint before the newest, for peers that lag. A full replica makes no further checkpoint, so it kept that part for good. It now trims the log up to its newest confirmed checkpoint, which costs it no state.
`TestAFullReplicaCatchesUpWhereABlankOneFitsThoughNothingExpires` passes. The simulator enlarged four full disks in steps of 50 kB, with checkpoints every 0.26 MB and a headroom of 2.0 MB:

| | Space beyond the history at which it served |
|---|---|
| Before | 2.10 to 2.35 MB |
| Now | 1.80 to 1.90 MB |
| A blank replica | 1.20 to 1.40 MB |

**A third fix.** A replica that pulls the log now [frees space while it catches up](storage-catching-up-frees-no-space.md). `TestAFullReplicaCatchesUpOnADiskThatStaysLow` passes.
In steps of a sixteenth of the headroom, the full replica serves from 12 sixteenths beyond the history, and a blank one from 8.

**A fourth fix, which was undone.** A replica also discarded a whole state if a quorum of its peers had the checkpoint that it was copying, the copy had run out of room, and it would fit without the replica's own log.
The full replica then served from 9 sixteenths. But an independent check enlarged a real disk from 150 to 174 MiB, and in four runs of six the replica discarded its state, stayed full, and could no longer be salvaged.
With one more margin of slack in the estimate, the marked test failed again. More space cures the old bug, and nothing cures the new one. So the fix is [a patch](known-full-replica-never-votes-again.patch), which applies to 1716c014.
`TestAFullReplicaKeepsItsStateIfNoCopyWouldFit` remains.

**What remains.** Between 8 and 12 sixteenths a blank replica serves, and the full one does not. `TestAFullReplicaCatchesUpWhereABlankOneBarelyFits` is expected to fail.
Nor does a replica discard while its disk has not even four blocks free.

**What was tried before.** A prototype also discarded if the missing segments and the floor would fit in the space that its log and bookmarks held. It passed the test, but was not kept, because the estimate
holds only while nobody writes. With no expiry, a disk that fits so narrowly is full again after a few checkpoints. The prototype ran on seven sizes of disk at each of four rates, for 20 s each.
In the 13 loaded runs in which it discarded, the replica then served for 5 s at most, and ended full. One of them ended with nothing that `salvage` could use. At 2 TB the replica would first index for an hour,
while the log grows by far more than was freed. A few seconds of votes are not worth a copy of the ledger.

A second prototype deleted nothing, and cut the margin in the floor to a quarter. The replica stayed `full` in that test.
