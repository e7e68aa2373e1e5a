# In an upgraded cluster, a rebuilt replica refused the retry of a committed write as stale

**Status: fixed.**

**How it showed.** [The outside checker](../checks/outside-check-of-version-5.md) saw it once in 498,815 writes. A retry on a batch stream, with no `after`, got `REASON_STALE`, after which its caller might pay again with a new id.

**Cause.** The refusal came 6 ms after the replica had installed a checkpoint, and 43 ms before it had a vote.

1. The stream was opened while the replica was blank, so its horizon was position 1. That position had expired before the upgrade.
2. The client port forgives such a horizon if its process is younger than the upgrade. It read the upgrade from the state, which the install had replaced, and the log's age from a value that is set at each tick. So for up to 10 ms the upgrade seemed to be 0 s old.
3. The port refused the write by itself, without asking whether the replica was ready.

The first guess was `obeyHorizon`, with a state that was still blank. That was wrong: a write that was prepared before an install is refused as not ready.

**The whole kind.** Mending the age is not enough. An old checkpoint gives too small an age until the replica has caught up, and the log does not age in an outage.
A client may also name the horizon that a blank replica told it. And for one tick after an install, the gateway gave its old horizon to probes and to operators' requests.

**Fix.** Only a ready replica calls a write stale, and from version 5 on it first looks the ids up. If all are remembered, the write gets its receipts, wherever its horizon came from.
If only some are, and the horizon is the connection's, the write is refused as not ready, and the next attempt has the final horizon. The final horizon and its age now come from the state that shows the upgrade.

A batch that names a horizon from before the upgrade, and has an unknown id, is still stale as a whole. The unknown id may have run and expired at version 4.

**Tests.** `TestAReplicaThatIsNotReadyCallsNoWriteStale`, `TestARebuiltReplicaKnowsTheAgeOfTheUpgradeAsSoonAsItKnowsOfTheUpgrade` and `TestAfterTheUpgradeAHorizonRefusesNoRetryAsStale` each fail without the fix.

**Cost.** A look-up for each write whose horizon is from before the upgrade.
