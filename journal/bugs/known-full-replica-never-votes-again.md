# A replica whose disk was full never votes again after retention is lowered, although it votes at once if its directory is emptied

**Status: open.**

**How it showed.** Two minutes after retention is put back, the replica is still `full`. This shows only on disks that are little larger than the
headroom. `TestAFullReplicaCatchesUpWhenRetentionFitsItsDiskAgain` passes because it wipes that replica itself.

**Cause.** A full replica frees only expired segments. Its old write-ahead log and its own checkpoints go only when a newer checkpoint is installed,
and that copy cannot begin while the disk is full.

**Fix.** None has been tried yet. Once a quorum has a confirmed checkpoint beyond its log, and all the others vote, the replica could drop its log and
count as a disk that has forgotten.

**Test.** `TestAFullReplicaCatchesUpWhereABlankOneFits` in the simulator, which is expected to fail: `scripts/known-bugs -v
known-full-replica-never-votes-again`.
