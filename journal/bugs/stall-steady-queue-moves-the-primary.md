# Under a steady load, a primary took the queue on its own links for distance, and handed over

**Status: fixed.**

**Found by** seed 10 of `TestScoreOfNeedlessViewChanges`, at 108f31a5.

**How it showed.** Seven replicas in one place, whose links were all about equally full, changed their primary for no gain.

**Cause.** The primary sends each entry to six followers. Its least round trip to a quorum stayed at 4.9 ms, against a follower's 1.4 ms. The rule allows for jitter, but a steady queue has none.

**Fix.** While the primary commits writes, 2 ms of its round trip do not count as distance. The one case set that figure.

**Test.** `TestAQueueOnABusyPrimarysLinksIsNoDistance`, and that seed, which CI runs.

**Cost.** A busy primary moves only to a place that is 2 ms nearer still.
