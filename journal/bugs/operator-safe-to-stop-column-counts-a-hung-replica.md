# The column `SAFE TO STOP` counts a replica that has just hung

**Status: open.** Found by [a review of the tests](../checks/third-review-of-the-tests-for-version-6.md). It loses no write.

**How it shows.** The loop of one replica of three hangs. Until its peers notice, `ledgerlog status` shows another replica as safe to stop. Stopping that replica stops writes.

**Cause.** The column, and `safe_to_stop` in JSON, come from the replicas' reports alone. Only `--safe-to-stop` [asks each replica for a linearizable read](operator-safe-to-stop-counts-a-hung-event-loop.md), so use that flag.

**No fix has been tried.** Making those reads for every display would cost a connection to each replica, and a wait beside a hung one.

**Test.** `TestStatusShowsNoReplicaAsSafeToStopBesideOneThatHasJustHung`, in `cmd/ledgerlog`, is expected to fail. It runs the command against fake replicas.
