# A primary that could not reach two healthy followers took their seats, and when it died, four healthy replicas stalled for ever

**Status: fixed.**

**How it showed.** The primary lost its links to two followers for longer than `vacate`, as when the link between two sites fails. It kept its quorum, vacated
both seats, and later died. Two voters were left, and a roll call awaited the dead primary.

**Cause.** `abandoned` went by the primary's own links. The simulator missed it because it asked for progress only after healing everything, or of a quorum that had kept its seats.

**Fix.** A seat is vacated for silence only if no replica hears its holder (`internal/consensus/vsr/silence.go`). Followers report which seated voters poll them. If a link fails
only toward the primary, its voter has no reason to poll, so heartbeats tell it that it is not heard, and it polls then. A voter that nobody can reach says so in its polls,
and loses its seat as before. The specification allows a vacancy at any time, so it needs no change.

A member that the primary cannot reach also serves no clients, and cannot get its vote back after a restart. So after about three seconds the primary hands over to a follower with fewer bad links,
if there is one (`internal/replica/health/succession.go`). It never moves nearer to a quorum at the price of more bad links.

**Test.** The scripts `lonely-primary`, with links that fail in both directions and in one, and `primary-misses-members`.

**Cost.** Three new fields in messages, which an older build ignores. A voter that some replica hears is awaited in a cold start. A broken link to the primary causes one handover.

**What remained.** [A restarted replica had to reach a quorum of other voters itself.](stall-recovery-needs-links-to-a-quorum.md)

**Review.** An independent review found that the handover took a link with a queue of over a second for one that is down. Each new primary fills its own link to that follower, so the handovers went back and forth.
Only a link that passes no beacons in one direction now counts (`TestAFullLinkToOneFollowerChangesNoPrimary`).
