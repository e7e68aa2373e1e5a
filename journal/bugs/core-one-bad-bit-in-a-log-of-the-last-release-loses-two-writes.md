# In a log that e27a0155 wrote, one bad bit before the last write passed for a power cut

**Status: fixed.**

**How it showed.** An independent check of the offline tools flipped a bit in the last payment but one. `verify` passed the log. Without a watermark, and with the other holders down, `resume` then lost both payments.

**Cause.** Such a log has no marks at the ends of its writes. Padding before a frame proved that a new write began there, but only if the frame before was intact.

**Fix.** The size that the corrupt frame states is enough to find the padding. Damage to that frame's first 36 bytes needed [a later fix](core-damaged-header-in-an-unmarked-log-passes-for-a-power-cut.md).

**Test.** `TestDamageBeforeTheLastWriteOfAnUnmarkedLogCostsTheHistory`.

**Cost.** None.
