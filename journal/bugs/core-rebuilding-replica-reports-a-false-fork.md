# A rebuilding replica reported a fork after plain restarts

**Status: partly fixed.**

**How it showed.** An independent check of rebuilds wiped one of three replicas, and restarted the other two in turn while it copied. Each restart made a cold start.
In 2 of 4 runs the copying replica logged that the log had two branches. The batches that were retried afterwards had all kept their positions.

**The cause.** `forked` asks whether each side's generations refuse the other's standing. A copying replica has taken a standing, but its own list is empty or old, and so refuses every peer.
A report counts for two election timeouts. If a cold start ends within that time, the replica takes a standing in the new generation, which the list in the last report of the old generation lacks.
That report still says that its sender is serving, so it passed for another branch.

It was a false alarm, in the log, the status and the metric `forked_peers`, until the report expired. By the code, the replica would also have refused a resume for that long.
Only a voter halts for a rival, and a roll call does not count a serving rival as an answer.

**The fix.** A replica remembers the generations of the peer that gave it its standing. While its own log is behind, it reports no peer whose standing those generations admit.
No message or stored byte changes.

**The test** is `TestACopyingReplicaTellsAnEarlierReportFromAFork`, in `internal/consensus/vsr`. It failed before. It also checks that a commit which the cold start did lose is still reported.

**What remains.** The list is not stored. A blank disk forgets its standing too. But a replica with an old disk that has missed two cold starts, and restarts in mid-copy, goes by the old rule until it next relies on a peer.
It raises the alarm if a peer of an earlier generation still claims to serve at that moment. This has not been seen on real processes. `TestACopyingReplicaReportsNoFalseForkAfterItsOwnRestart` shows it, and is expected to fail.
Silence in that state would hide a real fork from a replica that hears only the other branch.
