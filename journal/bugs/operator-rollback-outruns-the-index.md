# A rollback to the first release stopped all writes, although `--safe-to-stop` allowed every step

**Status: fixed.**

**How it showed.** An independent check of the operator's tools rolled a quiet cluster back to bb8dd17 by the runbook, with slow reads to stand for a long history. Each replica was safe to stop within about 4 s of the last.
A transfer then took 28 to 42 s. At 2 TB it would have waited for an hour or more. No write was lost.

**The cause.** The first release discards an id index of a later format, and [votes while it indexes again](storage-unindexed-replica-votes.md). That bug's fix is only in later builds, so it protects an upgrade and not a rollback.
`status` relied on every such voter. Our tests of a rollback had too little history for the indexing to last.

**The fix.** The old build cannot be changed, and its status does not show a gap in its index. But it answers a look-up only if the index is whole. So `ledgerlog status` looks up a new id at each voter whose build supports only
cluster version 1. A voter that does not answer counts neither toward "more may fail" nor toward another replica's being safe to stop.

**Since then** the look-up and its test have been deleted, because [no replica may run beside that release](../oldest-peer.md), and `--safe-to-stop` says so (`TestNoReplicaIsSafeToStopBesideABuildThatIsTooOld`).

**The cost.** One look-up at each such voter, for which `status` may wait 2 s. A voter of that release that refuses look-ups for another reason, such as overload, holds back the next stop too.
The operator must ask with this build's command, from a machine that reaches every replica: the old command, the metrics and a replica's own status page make no look-up.
