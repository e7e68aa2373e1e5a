# A blank replica believed an era of another log, and from then on copied nothing while it had no primary

**Status: fixed.**

**How it showed.** An independent review started a blank replica beside a machine of another log, as a salvage leaves behind. The replica joined the right log. Later it fell behind,
and was the only one that could reach a quorum. It never caught up, so nobody was elected.

**The cause.** A replica copies only from peers that have reached the latest [era](../eras.md) in which it has heard of a commit. A blank replica does not know its log yet, and counted the eras of every log.

**The fix.** It keeps the latest era of each log apart.

**The test** is `TestAnEraOfAnotherLogKeepsNoReplicaFromCatchingUp` in `internal/replica`.

**The cost.** None.

**Review.** It held in [an independent review](../checks/wider-faults-on-the-new-rules.md), by reading.
