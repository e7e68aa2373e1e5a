# `verify` reported missing files for an undamaged replica that was stopped during a copy

**Status: fixed.**

**How it showed.** A replica was killed while it copied a peer's checkpoint. `verify` printed a problem for each expired segment, and exited with 1.

**Cause.** A copy deletes the replica's own segments that the target has expired, and its own checkpoint still lists them. The simulator excused those problems instead of `verify`.

**Fix.** `verify` reads the target's manifest, and counts the absent segments that it has expired as released. It prints one line that calls the directory incomplete, and passes. `salvage` still refuses such a directory.

**Test.** `TestVerifyTellsReleasedSegmentsFromLostOnes` in `internal/execution/statemachine`.

**Cost.** None.

**What remains.** If the copy is abandoned, its manifest goes too. The segments are then reported as missing until the replica has a newer checkpoint. That report is true: the directory lacks them, and cannot be salvaged.
