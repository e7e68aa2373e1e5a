# `status --safe-to-stop` and a salvage's census trust a replica that they have heard to be revoked

**Status: open.** It remains of [the same fault in the Go client's readers](client-readers-forget-revoked-replicas.md).

**How it shows.** Of three fake replicas, two say that the third is revoked, and still list it as a reachable peer. The command is given the address of a sound one, and hears of the revocation there.
In 20 of 20 runs, `--safe-to-stop` then sent requests to the revoked replica. In 10 it counted that replica, and called another safe to stop. The census took the revoked replica's report in all 20.
A single client that had asked the same sound replica refused the revoked one. No real cluster was tried.

**Cause.** `judgeStop`, `confirmedByReads` and `census.ask` each make a new client, whose watchlist is empty. The clients of the last two begin with one address, so the revoked replica can be the only witness.

**Fix to try.** Let all the clients of one command share a watchlist. Nothing has been built.

**Test.** `TestSafeToStopAsksNoReplicaThatItHasHeardToBeRevoked` and `TestACensusCountsNoReplicaThatItHasHeardToBeRevoked`, in `cmd/ledgerlog`, are expected to fail.
