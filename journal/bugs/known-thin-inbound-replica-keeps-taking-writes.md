# A replica whose inbound link was very thin kept calling itself ready, and took writes that it could not answer, for up to half a minute, although four replicas were sound

**Status: fixed.**

**How it showed.** With an inbound link of 4 to 16 KiB/s, writes that were sent up to 28 s after the fault began still failed. The promise is 5 s.

**Cause.** A frame counted as contact with the primary however long it had queued, so each old `Prepare` made the replica ready again.
The replica's own check needs 0.9 s of late writes, and its bucket drained between those spells. The sweep's points that showed this did not run in CI, and ended after 7 s.

**Fix.** A follower that has lost its primary takes clients again only once it exchanges fresh beacons with the primary that it follows (`contactCheck` in `internal/replica/health`).
The first fresh beacon ends the refusal. A rule that looked at all members' beacons would miss a link that is thin only from the primary.
Such a follower forwards nothing, so the trial that ends a fault of its gateway must now beat at least its share of the load. At first that trial had a rate of zero, and any link passed.

**Tests.** `TestAReplicaThatHearsOnlyOldNewsTakesNoClients`, `TestAGatewayThatForwardedNothingMustStillProveItsShare`, and the points "link in" at 1 and 3% of `-grey-sweep`.

**Cost.** After a partition heals, a replica may be ready one round of beacons later, which is about 0.2 s. If only the connection for beacons is broken,
a follower that once loses its primary stays unready until that connection is mended.

**Review.** It held in an independent review. With one follower's beacons cut in either direction, the others served, and that follower was ready again once its connection was mended.
