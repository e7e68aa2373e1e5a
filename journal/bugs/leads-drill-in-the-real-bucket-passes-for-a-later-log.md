# A drill that archived into the real bucket passed for the real cluster's later log

**Status: fixed.**

**Found by** an independent check of earlier leads.

**How it showed.** A salvage of a complete disk was refused. A restore listed the drill's test payments as undone, and took the drill's members and revocations.

**Cause.** Logs were related by their predecessors alone, although each origin names its cluster.

**Fix.** A log's branches are those of its own cluster, and none is reached through another cluster's log. So a drill of a drill stays apart even under the real name. Restores, salvages and the advice to try a later log all use that one rule. `set archive` still takes the bucket, because the drill's objects lie under its own log's id.

**Test.** `TestADrillInTheRealBucketIsNoLaterLog`.

**Cost.** None. With a drill in the bucket, commands that take `--from` need `--log`, as after any restore.
