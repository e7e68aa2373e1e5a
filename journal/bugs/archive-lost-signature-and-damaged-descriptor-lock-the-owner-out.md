# Without its signatures, one damaged descriptor made a log refuse its own archive

**Status: fixed.** Found by an independent check of the archive. [An earlier fix](archive-copy-from-before-the-upgrade-is-served.md) had caused it.

**How it showed.** The bucket had lost `signatures/`, and its last segment's descriptor was damaged. All history was retained, but `archive repair` and every backup failed, and blamed another branch.

**Cause.** A bucket without the log's signature or anchor is accepted if it ends in a retained segment. That comparison took a damaged descriptor for a different one.

**Fix.** A lost descriptor is no sign of any branch, so the comparison passes over it. That also holds where a restored or salvaged log compares its history with a predecessor's.
If no intact descriptor is of a retained segment, and older ones exist, [the signature of the last decides](archive-lost-signatures-and-last-descriptor-still-lock-out.md).

**Test.** `TestARepairMendsDamagedDescriptorsOfABucketThatHasLostItsSignatures`.

**Cost.** One more request for each damaged descriptor that a comparison meets.
