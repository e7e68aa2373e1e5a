# After a failover beside two followers with thin links, the two sound members deposed each other for ever, and nothing committed

**Status: fixed.**

**How it showed.** [The outside checker](../../blackbox/README.md) found it at 5bd3f7e1, with seed 9501, in the episode `spares-thin`. Two followers had inbound links of 250 kB/s, and were a few seconds behind.
Status said that one more may fail, and the primary was killed. The other two members then took turns as the primary, each for about 1.6 s, and each logged `its links are much slower than another replica's`.
Nothing committed for 10.2 s, until the checker mended the links. No write was lost. This breaks S2 and A4.

**Cause.** The new primary can commit nothing until a thin follower has received its backlog, which takes about two seconds. The progress monitor sees late links, and asks for a trial at more than the rate achieved.
That rate is nearly zero: `Progress.throughput` allowed for a message that is still on its way only as far as entries are *uncommitted*, and most of this backlog has committed.
So a follower with the same thin links passes the trial, and takes over. The message on its way belongs to the old view, and the transfer begins again.

**Fix.** While the quorum awaits a follower that lacks committed entries, the primary's rate allows for a whole message on its way. A successor must beat that.

**Cost.** If nothing commits during such a wait, a successor must show about 7 Mbit/s. One with less, though more than the primary has, is not chosen until the follower has caught up.

**Test.** `TestANewPrimaryStaysWhileAThinFollowerCatchesUp`, in the simulator. Status allows two failures. After one, writes stopped for 6.6 s at the lower load, and for all of the 30 s that the test waits at the higher.
They now stop for about 2 s. At 16 points with links of 180 to 700 kB/s, the primary changed only once.

**Why the tests missed it.** `TestStatusKeepsItsWordBesideThinLinks` kills two replicas where status allows two. A bare quorum is then left, which has no second sound member to take turns with.

**Review.** An independent review ran `blackbox/run -every -seed 9501 -only spares-thin` on the fix. It passed, and writes resumed within 1.5 s.
