# `verify` passed an image from before a salvage, which a start refuses

**Status: fixed.** Found by an independent check of [the fix that made `verify` read the watermark](operator-verify-ignores-the-watermark.md).

**How it showed.** `verify` passed an old image beside a watermark that named a later log. `salvage` planned on that image, and did not mention the later log.

**Cause.** The offline commands compared a log only with a watermark of the same log.

**Fix.** They share the rule of a start, `datadir.IsSuperseded`.

**Test.** `TestVerifyFailsAnImageWhoseWatermarkHasMovedOnToAnotherLog`. It replaces an assertion of the earlier test, which had demanded the wrong verdict.

**Cost.** None.
