# At twelve points of the grey sweep, writes still failed 5.5 to 9 s after a primary's link had degraded

**Status: fixed.**

**How it showed.** At twelve of the 900 points of `-grey-sweep`, writes still failed 5.5 to 9 s after the fault began. The promise is 5 s. Nothing ran that sweep, so six points had regressed unseen.

**Causes, and their fixes.**

- A resigned primary's old messages kept restarting the followers' timers, while its `Resign` waited in the same thin link. Now a follower takes no message as a sign of life
  while the primary's beacons arrive later than a second and than the election timeout. The follower still stores and acknowledges the entries.
- The `Resign` was lost with the urgent connection that the primary had resigned over. To a member whose link is bad, it now goes on the connection for entries too.
- A handover gave up after half an election timeout. Behind a full link the successor then lacked the end of the log, so another replica was elected, or the old primary again.
  The primary now waits for twice as long as its backlog should take, if that backlog needs under 1.8 s.
- A fault of a gateway outlived the primary that had caused it, because a trial with that primary had yet to time out. The new primary then took its own links to be slow. A new primary now ends that trial.

**Tests.** `TestAGreyPrimaryIsReplacedInTimeAtTheSweepsEdges`. CI now runs the whole sweep, with links from 1 to 100% of the need, for 30 s at each point.

**Cost.** A handover on a full link can hold new writes for up to 1.8 s, where it held them for 0.2 s. CI takes about 40 more minutes of one core.

**What remains.** The sweep's points where a link only just carries the load pass, but no fix was aimed at them, and [rates beside them still fail](stall-nearly-sufficient-link-is-noticed-late.md).
