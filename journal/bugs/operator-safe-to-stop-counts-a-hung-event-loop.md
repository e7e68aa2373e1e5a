# `status --safe-to-stop` counts a replica whose event loop has just hung

**Status: open.** It remains of [the fix for a frozen process](operator-safe-to-stop-counts-a-frozen-replica.md).

**How it shows.** The loop of one replica of three hangs, while the rest of its process runs. Until its peers notice, within two election timeouts, another replica is called safe to stop. Stopping that one stops writes.

**Cause.** A replica answers a request for status from the last report that its loop published, so its answer is no evidence that the loop still runs.

**Why it is not fixed.** Status must not wait for the loop, since it also has to report a stuck one. Each report would need a serial number, and the command would have to ask until every number has risen. e27a0155 sends no such number during an upgrade. That was not built.

**Test.** `TestNoReplicaIsSafeToStopBesideOneWhoseLoopHasJustHung`, in `internal/node`, is expected to fail. It judges the reports of three real nodes as the command does.

**Cost.** None, since nothing has changed.
