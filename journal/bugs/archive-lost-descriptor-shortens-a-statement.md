# A lost object in the archive was taken for expiry, and a statement silently began after it

**Status: fixed.**

**How it showed.** An independent check deleted one object under `segments/`. `archive verify` named it as missing. But `statement bob --through 27` left out
all lines up to that segment's end, and exited with 0. Other reads failed as `EXPIRED`, which tells a reader to go on after the segment.

**Cause.** Old reads find segments by listing their descriptors, and took any hole in that list for history that had been given up.

**Fix.** A hole counts as expired only if objects under `gaps/` cover it, which is the rule that `archive verify` and `restore` had. Otherwise the read fails as `NOT_READY`, and names the object.
A gap is recorded before any later segment, and before a pruning deletes anything, so the rule has no race.

Two losses still passed for expiry, until [a later fix](../absence-in-the-archive.md): that of the very newest descriptors, and, for a restored log, that of the last ones that it inherits.

**Test.** `TestALostDescriptorIsNamedAndNeverTakenForAGap` in `internal/archive/history`, and the mutant `lost-descriptor-is-a-gap`.

**Cost.** One more listing for a read that meets a hole. As with a lost blob, the archive's posting lists stop at a lost segment that is in none yet.
