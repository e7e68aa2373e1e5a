# Just after an election, the primary promoted a standby that was seconds behind

**Status: fixed.**

**How it showed.** A standby answered keepalives, but got no entries. The primary refused to promote it, and failed. Its successor accepted the same swap, and writes stopped.

**Cause.** A new primary assumes that each follower holds all that is committed, and `nearHead` took that assumption for evidence.

**Fix.** `nearHead` is false until the follower has reported its position in this view.

**Test.** The trace `35-lagging-replicas`.

**Cost.** None.
