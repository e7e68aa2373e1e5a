# When the two sides of a fork meet, a transfer can move money between accounts that its client never named

**Status: open.**

**How it showed.** The outside checker's `images-before-shrink` forked the log with seed 9413, at cb12b02. Sixteen transfers in the final log differed from what had been sent. Two were traced:
each went to a replica of the old branch, 20 ms after the partition had healed. Its client got a receipt that said "applied", and every final log has that id and position with two other accounts.

**The cause.** A gateway forwards a transfer in [the short form](../../docs/storage.md), which names each account by its ordinal. The two branches had opened different accounts under the same ordinals.
The gateway sent its waiting writes to the other branch's primary, and a `Forward` does not say which log its ordinals belong to.

**The fix.** None has been tried. A `Forward` could name the entry through which its ordinals were confirmed, and a primary could refuse it unless its own log has that entry.

It needs two branches that both serve clients, and the only known way to get them is [a quorum of old disks](protocol-a-quorum-of-old-disks-forks.md).

**The test,** expected to fail, is `TestNoBranchReadsTheAccountsOfAnotherAsItsOwn` in `internal/replica`.
