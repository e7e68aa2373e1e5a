# In a log that e27a0155 wrote, damage to the header of the last write but one passed for a power cut

**Status: fixed.**

**Who found it.** It remained of [an earlier fix](core-one-bad-bit-in-a-log-of-the-last-release-loses-two-writes.md).

**How it showed.** After a bad bit in that frame's check, hash or size, or the loss of its first sector, the disk still claimed its history without two synced writes. `resume` could then lose both, if the other holders were down.

**Cause.** A frame past a hole counted as a later write only if that could be proved. Such a log has no marks, so the only proof was the damaged header itself.
No better proof exists: a small write that has been blanked leaves the same bytes as a torn write whose first frame filled a block.

**Fix.** The doubt now goes the safe way. In a file that has had a synced write and has no mark, every frame past a hole that begins on a block counts as a later write.

A marked log had the same gap if a power cut had also torn off the last write's mark. The mark of the damaged write, just before the frame, now counts too.

**Tests.** `TestDamageBeforeTheLastWriteOfAnUnmarkedLogCostsTheHistory` and `TestDamageBeforeAWriteWhoseMarkWasTornOffCostsTheHistory` damage each byte of the header, a sector and a block.

**Cost.** If a power cut tears a write of e27a0155, and the next start is of a later release, the disk may needlessly count as blank. The chance is about one in 256 for each intact entry past the hole.

Damage that leaves no first frame of a later write, and no mark, belongs to [the open bug](core-one-bad-bit-in-the-log-loses-writes-at-resume.md).
