# Status could say that the cluster took no writes, just after an election

**Status: fixed.**

**How it showed.** In [an outside check](../checks/last-outside-check.md), status named a new primary but showed all its followers as electing, while writes committed.

**Cause.** By reading, since the record could not settle it. A replica published its status only every five ticks, which a busy machine stretches. And a follower that has yet to join a view reports the same as one that has left it, so older reports made the new primary look [deserted](status-believes-a-deserted-view.md).

**Fix.** A replica publishes its status whenever its role changes. If some replica serves in a view that seems deserted, the command asks all again, and so gets reports that are newer than that view.

**Test.** `TestStatusTellsFollowersThatHaveYetToJoinAViewFromThoseThatHaveLeftIt`. The prompt publishing has no test, because it shows only in timing.

**Cost.** The command makes a second round of calls in that case.
