# After a wipe, the lab's stock gRPC clients alternated between their site's two replicas, and never tried the other three

**Status: fixed.**

**How it showed.** In `stock-clients`, a site did not recover from a wipe. At a twentieth of the size, the same happens whenever the wiped replica's neighbour
cannot take every client: the site's calls time out for as long as the rebuild lasts. The fault was in the load generator, and not in a replica.

**Cause.** After `NOT_READY`, `stockClient.allBut` left out only the replica that had refused last, and the site's own replicas always came first.

**Fix.** The list now begins after the replica that refused, so a client comes to each replica in turn. Applications can make the same mistake, so [the API's page](../../docs/api.md#errors) says how to avoid it.

**Tests.** `TestAStockClientThatIsRefusedAgainAndAgainTriesEveryReplica`, and the scenario `stock-clients-wipe`, which the promise check runs.

**Cost.** None. **What remains.** The figures for 40,000 stock connections have not been measured again.
