# "east", "East" and "east " counted as three sites

**Status: fixed.**

**Found by** [the check of the release](../checks/release-check.md).

**How it showed.** Status did not warn that losing that one site would stall the cluster.

**Cause.** The names were compared byte by byte, also by the check that refuses to give one site a majority.

**Fix.** Names that differ only in case or surrounding spaces are one site, whether they come from the cluster file or from the log. Refusing such names would have stopped replicas and clients whose files work today.

**Test.** `TestStatusTakesTheSpellingsOfASiteForOneSite` in `internal/replica`, and `TestASiteGainsAMajorityHoweverItIsSpelt` in `internal/consensus/vsr`.

**Cost.** Status and the metrics' label `site` use the spelling of the site's lowest slot.
