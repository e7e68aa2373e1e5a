# A primary whose own links to two followers were thin stayed primary, and held the whole cluster to that rate, although any other member could carry the load

**Status: fixed.**

**How it showed.** The outside checker's episode `thin-to-two` cuts the primary's links to two followers to 2 Mbit/s. After 30 s, over half of the
writes still failed.

**Cause.** Replication credit holds the log to the pace of the spare, which was behind a thin link. The progress monitor blamed the primary's links
only while commits waited for them, and here they did not. The sweeps put each fault on a whole machine, never on some of its links.

**Fix.** The primary's links also count as late while writes wait for the spare and the spare's link is late. The trial then needs a quorum *and a spare* to keep up.
So if the two followers are slow from everywhere, the primary stays. The old primary must pass the same trial before its fault ends, and a primary
that has a spare moves to a nearer replica only if that replica shows a spare too. Otherwise placement would hand the job straight back.

**Tests.** `TestAPrimaryWithThinLinksToTwoFollowersIsReplaced`, `TestANearReplicaWithoutASpareDoesNotLeadAgain` and `TestThinLinksIntoTwoFollowersChangeNoPrimary` in the simulator, and `thin-to-two`.

**Cost.** One new field in the beacon. An older build ignores the field and tests only a quorum, so during an upgrade one handover may gain nothing.
While two followers' links are thin from everywhere, each gets [a pilot](stall-trials-starve-modest-certificates.md) about once a second.
