# A test copy's bucket of version 5 was served by a cluster at version 6

**Status: fixed.** Found by an independent check of [the fix for a copy's bucket](archive-test-copys-bucket-at-the-same-url-is-served.md).

**How it showed.** The copy's bucket took the archive's place. A payment of 5 read as the copy's 777, and `backup` succeeded.

**Cause.** Version 5 signs nothing, and an unsigned bucket without the anchor passed for a mirror that lags.

**Fix.** A bucket that has segments needs the log's signature or its anchor. The absence of a foreign signature shows nothing.

**Test.** `TestNoOldReadIsServedFromTheBucketOfACopyThatSignedNothing`.

**Cost.** A true mirror from before version 6 is refused too, unless it ends in retained history.
