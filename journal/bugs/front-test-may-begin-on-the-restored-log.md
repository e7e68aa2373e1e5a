# A test's front could begin on the restored log

**Status: fixed.** Only the test was wrong.

**Found by** CI, in which `TestAfterARestoreAFrontMakesReadersWaitOrTellsThemHowFarToRewind` waited for a minute in vain.

**Cause.** Replicas of both logs were ready when the front started. On busy cores the front sometimes reached the restored one first, and so rightly never lost its lease. That happened in 8 of 250 runs side by side.

**Fix.** The restored replica is not ready until the front is. No check of the test has changed.
