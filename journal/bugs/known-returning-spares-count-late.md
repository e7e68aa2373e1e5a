# Status counts a spare that returns in an overload two to five seconds later than 21020fdc did

**Status: open.** It came with the canaries of 621ad0ba. Status errs on the safe side.

**How it showed.** Two followers of five return from 5 s of absence, on full links. Status must count both within 20 s. Over four starts it did so after 16 to 17 s at 21020fdc, and now does after 19 to 21 s.
The test passed or failed with each change of timing, and fails with today's.

**Cause.** A follower that fetches from several donors shares its full link among them, so [a canary](../spares-need-evidence.md#limits) can show only one donor's share. The follower counts once its backlog has shrunk to that.

**What remains.** [Earlier canaries](../grey-gateways-and-old-beacons.md#proving-a-returning-spare-sooner-did-not-work) and [more repeats](known-quiet-links-of-the-primary-need-no-evidence.md) gained nothing.
Over six starts, both followers stopped lagging after 16.75 to 17.75 s, and counted 1 to 3.75 s later. Their links were proven within 0.5 s, and all the rest was the donors' backlogs.
To count them on their total pace, as 21020fdc did, [overstates](../spares-need-evidence.md#what-was-tried) where each donor's link is limited by itself.
Only a donor that has the link to itself can tell the two cases apart. So we tried fetching the last 2.5 s of the log from one donor at a time. That gained nothing reliable, probably because every donor's link needs a proof, and a canary that misses its donor's turn still gets only a share. Canaries that are timed to the turns were not tried.

| A donor's turn | Seconds until both spares count, in four starts | Least commits in a second |
|---|---|---|
| None, as today | 22, 21, 22, 19 | 68 |
| 250 ms | 22, 26, 24, 19 | 59 |
| 1 s | 23, 22, 22, 19 | 69 |
| One donor throughout | 23, 20, 21, 19 | 65 |

**Test.** `TestSparesThatReturnFarBehindCountWithinTwentySeconds` is expected to fail, though a change of timing can make it pass. It has the load, the limits and the assertion of the original test.
`TestSparesThatReturnFarBehindCauseNoCliff` still guards the rate of writes and the catching up, and demands both spares 3 s later. [An independent check](../checks/review-of-the-tests-for-version-5.md) found that it alone is less strict than the original.

**Cost.** None, since nothing has changed.
