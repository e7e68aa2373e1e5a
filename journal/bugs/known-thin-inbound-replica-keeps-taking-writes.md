# A replica whose inbound link is very thin keeps calling itself ready, and takes writes that it cannot answer, for up to half a minute, although four replicas are sound

**Status: open.**

**How it showed.** With an inbound link of 4 to 16 KiB/s, writes that were sent up to 28 s after the fault began still fail. The promise is 5 s.

**Cause.** A frame counts as contact with the primary however long it has queued, so each old `Prepare` makes the replica ready again.

**Fix.** None has been tried yet. A follower could refuse clients while it exchanges fresh beacons with no member.

**Test.** `TestAReplicaThatHearsOnlyOldNewsTakesNoClients` in the simulator, which is expected to fail: `scripts/known-bugs -v
known-thin-inbound-replica-keeps-taking-writes`.
