# `status --safe-to-stop` and a salvage's census trusted a replica that they had heard to be revoked

**Status: fixed.** It remained of [the same fault in the Go client's readers](client-readers-forget-revoked-replicas.md), and was found by reading.

**How it showed.** Of three fake replicas, two said that the third was revoked. In 10 of 20 runs `--safe-to-stop` counted the third, and the census did so in all 20. No real cluster was tried.

**Cause.** Each command made further clients, whose watchlists were empty.

**Fix.** Those clients come from `Client.Sibling`, which shares the watchlist.

**Test.** `TestSafeToStopAsksNoReplicaThatItHasHeardToBeRevoked` and `TestACensusCountsNoReplicaThatItHasHeardToBeRevoked`.

**Cost.** The Go client has one more exported method.
