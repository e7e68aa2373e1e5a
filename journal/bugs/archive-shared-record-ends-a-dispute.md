# A record that two branches shared let the losing branch adopt the archive

**Status: fixed.**

**Found by** an independent review of 084ecb7f. No release had it.

**How it showed.** Two branches forked inside a disputed segment, which had expired on the losing branch. `set archive` there was no longer refused.

**Cause.** 084ecb7f drops a dispute that begins at or before the position through which a log owns the archive. A comparison of kept receipts could return a position inside the disputed segment, from before the fork.

**Fix.** A comparison of receipts shows ownership only if it reaches the end of the last dispute.

**Test.** `TestASharedRecordInADisputedSegmentShowsNoOwner`.

**Cost.** None.
