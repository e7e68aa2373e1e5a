# Status takes over two seconds to show a thin link between followers, or one that drops large packets

**Status: open.** A review of the promises found that the two seconds had been dropped from the manual. They are back.

**How it showed.** In the simulator, with five replicas, this is the longest that status went on counting two spares.

| Fault | Seconds |
|---|---|
| A link is cut | 0.75 |
| A follower's link, disk, execution or processor becomes slow | 1.45 |
| A link between followers becomes thin, or drops large packets | **2.65** |

While an end of that link is behind, its tests are 6 to 15 s apart, so the last row can take longer still.

**Cause.** Such a link carries only canaries, every 1.5 s. A proof lasts for 1.3 s more, so that one late canary costs no spare.

**What was tried.** Canaries every second, with proofs of 1.7 s, showed these faults within 1.55 s. But followers with slow processors then lost their proofs, so `TestStatusKeepsItsWordBesideSlowProcessorsInASurge` failed, as did a test of a bare quorum on thin links.
Both also failed with intervals of 0.75, 1.1 and 1.2 s, and proofs of 1.75 s.

**Tests.** `TestStatusShowsAFailedLinkWithinTwoSeconds` and `TestStatusShowsASlowFollowerWithinTwoSeconds` hold the first two rows. `TestStatusShowsAGreyLinkBetweenFollowersWithinTwoSeconds` is marked as expected to fail.

**Cost.** None, since nothing has changed.
