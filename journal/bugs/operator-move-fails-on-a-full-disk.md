# `move` could not take a replica off a completely full disk

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** Another program had filled three disks. `move` copied everything, failed to write its marker, and advised a rerun that failed in the same way.

**Cause.** The move freed the ballast for its marker. But the replica had already given up that ballast, and the other program had taken the space.

**Fix.** On a full disk the marker is written over the spare copy of the label, which is then renamed. That takes no block and no inode, and the marker has the same form as before.

`salvage` and `set-aside` freed no ballast, and now do. Without one they cannot work in place: the first writes a checkpoint, and the second is followed by a rebuild. Their errors now advise `move`.
A salvage that ran out of space used to leave a directory that `move` refused. That directory can now be moved, and salvaged in its new place. `verify` and `inspect` write nothing.

**Test.** `TestAMoveTakesAReplicaOffADiskThatIsCompletelyFull`, `TestASalvageThatRanOutOfSpaceGoesOnInTheNewDirectory`, `TestASalvageOnAFullDiskUsesTheBallast` and `TestSettingAsideOnAFullDiskUsesTheBallast`.
The tests that cut the power during a move now also run with no byte free, and with no inode. On three full tmpfs disks, every move succeeded and the cluster resumed.

**Cost.** A move that is interrupted just before the rename leaves one copy of the label damaged. A start repairs that, and needs a block for it. A copy-on-write file system may refuse even an overwrite, which was not tried.
