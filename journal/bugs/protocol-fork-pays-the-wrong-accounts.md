# When the two sides of a fork meet, a transfer could move money between accounts that its client never named

**Status: fixed.**

**How it showed.** The outside checker's `images-before-shrink` forked the log with seed 9413, at cb12b02. Sixteen transfers in the final log differed from what had been sent. Two were traced:
each went to a replica of the old branch, 20 ms after the partition had healed. Its client got a receipt that said "applied", and every final log has that id and position with two other accounts.

**The cause.** A gateway forwards a transfer in [the short form](../../docs/storage.md), which names each account by its ordinal. The two branches had opened different accounts under the same ordinals.
The gateway sent its waiting writes to the other branch's primary, and a `Forward` did not say which log its ordinals belonged to.

It needs two branches that both serve clients, and the only known way to get them is [a quorum of old disks](protocol-a-quorum-of-old-disks-forks.md).

**The fix.** A log that has an entry of the current view is a prefix of the primary's. Until then, a gateway names its last committed entry in each `Forward`, and the primary refuses the batch unless its own log has that entry.

That entry is taken when a batch is sent, and the ordinals earlier. In between, a process can change branches in only one way: it installs the other branch's checkpoint, after retention has left nothing
in it to contradict the process's own history. A test showed that a waiting transfer then paid the wrong accounts. So an install now fails every write that was shortened before it ended.

**The tests** are `TestNoBranchReadsTheAccountsOfAnotherAsItsOwn` and `TestNoWriteOutlivesTheBranchThatNamedItsAccounts` in `internal/replica`.

**The cost.** One wire field, just after a change of view, which earlier builds ignore. A follower that is behind the primary's whole write-ahead log has its writes refused as overloaded, until it has come within that log.
A gateway or a primary of an earlier build makes no such check. The writes that a replica still holds when it installs a checkpoint are refused, or end as unknown.

**Review.** An independent review read the rule, and found no ordinary failover that it disturbs. Two branches in the same view do not get past it, since a voter follows only one process in a view.
