# With `retain_size`, large writes can be refused for as long again after a stall of answers has ended

**Status: fixed.** [The fix of a double payment](protocol-history-expires-while-nobody-is-answered.md) caused it. That fix stays, because this bug loses nothing.

**How it showed.** An independent check of that fix found it, on real processes. One of three replicas was down, and the other two had a link of 1.2 Mbit/s for 80 s, which carried empty entries in time but not batches of 400 KB.
Once the link was mended, every such batch was refused as overloaded for 60 s more. Before the fix, writes were answered within a second. That breaks the promised 5 s.

**Cause.** Only a real batch can show that real batches are answered in time, and each one that fails uses up history. So the trials back off exponentially, and nothing tells the primary that the link is mended.
A cap on the pause would bound this delay, but a long stall would then push out history at a steady rate, and retries would pay twice again. No fix was built.

**What to do.** Send one small write, whose answer ends the stall at once, or restart the primary.

**Test.** `TestLargeBatchesAreAnsweredSoonAfterAStallOfLargeBatches`, in the simulator, showed it.

**Cost.** None, since nothing has changed.

**Closed by cluster version 5.** Expiry no longer frees an id, so a stall may use up history, and there is no breaker. The test passes. A cluster that has not been finalised still has the bug.
