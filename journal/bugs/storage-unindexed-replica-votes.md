# In a quiet cluster a replica voted while it indexed its history again, and so could execute nothing

**Status: fixed.**

**How it showed.** An independent review restarted a replica without its id index, as the upgrade to format 6 does. The replica took its seat at once.
A rolling upgrade would so have gone on to the next replica within seconds, and left none that could execute a write for an hour at 2 TB.

**The cause.** A replica was ready to vote if execution was at most 128 entries behind. That stands for a complete index only while writes arrive.

**The fix.** A replica also asks for no seat while its index has a gap.

**The test** is `TestAReplicaDoesNotVoteUntilItsHistoryIsIndexed` in `internal/testing/sim`.

**The cost.** After a restart or an install, the vote waits for the last segments to be indexed. A cold start waits for that too, even for reads of balances.
