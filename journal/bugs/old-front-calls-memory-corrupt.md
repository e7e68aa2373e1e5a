# The manual did not say to upgrade the fronts

**Status: fixed.**

**Found by** an independent check of the fixes to holds and parties.

**How it showed.** A front of a5bef346 could not decode a partial record from a new replica, and told its readers that memory was corrupt.

**Cause.** The upgrade's steps named only the replicas. That front passes its caller's `understands` on, whatever it can decode itself.

**Fix.** The manual and the changelog have the fronts upgraded first, and the manual has them rolled back last. The released front cannot be changed, so the check's script, which keeps it, still shows the message.

**Test.** None, since no code has changed.

**Cost.** One more step.
