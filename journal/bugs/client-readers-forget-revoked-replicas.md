# A Go client's readers accepted a replica that the client knew to be revoked

**Status: fixed.** Found by an independent check of the Go client.

**How it showed.** The client's own dials refused a revoked certificate, but 20 of 20 calls of `Statement`, and of `ReadLog`, opened their streams at its holder.

**Cause.** Each paged read makes a second client, which began with an empty watchlist.

**Fix.** A client and its readers share one watchlist. `status --safe-to-stop` and the census of a salvage still make separate clients to ask single replicas, and [each knows only what it hears itself](operator-commands-forget-revoked-replicas.md).

**Test.** `TestAReaderRefusesAReplicaThatItsClientKnowsToBeRevoked`. Without the fix, `ReadLog` returns the revoked replica's records.

**Cost.** None known.
