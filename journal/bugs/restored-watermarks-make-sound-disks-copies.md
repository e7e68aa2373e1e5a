# Restoring only the watermarks made copies of sound disks

**Status: fixed.**

**Found by** an independent check of cold starts, in 7b952e43. a5bef346 does not have it.

**How it showed.** Five replicas kept their watermarks on another device, which was restored in place while they were stopped. Each then stored that its data was a copy, and only `salvage` could end the stall.

**Cause.** A replica inferred from an overwritten watermark that its data had been overwritten too.

**Fix.** [A stamp in the data directory](../a-stamp-in-the-data-directory.md) is the only evidence of such a restore. An old watermark says nothing against a disk that reaches it.

**Test.** `TestAWatermarkThatIsRestoredAloneCostsNoHistory`.

**Cost.** That of the stamp.
