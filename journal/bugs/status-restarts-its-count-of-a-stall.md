# Status said "available" for 3.5 s of a stall, because a reset connection started its count again

**Status: fixed.**

**How it showed.** The outside checker's episode `small-packets`, with seed 9203, made every link drop large packets. No write committed, and status reported that after 3.5 to 4 s. It promises two.

**Cause.** The forwarded writes never reached the primary, so only the followers knew that writes were waiting. Their logs show that all lost their connections 1.4 s into the stall.
A follower refuses clients while it reconnects, and refusing cleared the time for which its writes had waited.

**Fix.** Only an answer, or two seconds without a waiting write, ends the wait. A replica that refuses clients still does not report its wait.

**Test.** `TestAMomentOfRefusingClientsDoesNotHideAStall`.

**Cost.** None for writes.
