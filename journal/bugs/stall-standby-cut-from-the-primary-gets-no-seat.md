# A standby that only the primary could not reach got no seat for as long as that primary led

**Status: fixed.**

**How it showed.** In the simulator, with a `vacate` of one second, a member restarted just as the primary's link to it broke. It was swapped out before the primary had handed over,
and then stayed without a seat. All five members voted, and writes went on. The cluster only lacked a standby that it could swap in.

**The cause.** Only the primary seats a replica. It handed over if another replica reached *members* that it could not, and nobody reported links to standbys.

**The fix.** Beacons now say which standbys their sender reaches. After about three seconds the primary hands over to a sound follower that reaches more standbys, and no fewer members.
Members count first, and a move toward a nearer quorum may not lose a standby either, so the primary cannot go round in a circle. A standby that is down, or that no member reaches, causes no handover.

**The tests** are `TestAStandbyThatOnlyThePrimaryCannotReachGetsItsSeat` and `TestABrokenLinkToAStandbyMovesThePrimaryAtMostOnce`. The seeds no longer excuse a standby without a seat.

**Cost.** A broken link between the primary and a standby costs one handover. Beacons have a new field, which takes no space without standbys.
An older build does not send it, so during an upgrade of a cluster with standbys the primary does not move to such a build merely because it is nearer to a quorum.

**Review.** It held. An independent review gave a standby thin links in 25 ways, under load in the simulator. The primary moved once in one of them, and no write failed.
Nor did a slow primary get its office back because it alone reached the standby. That standby then has no primary, which is the lesser harm.
