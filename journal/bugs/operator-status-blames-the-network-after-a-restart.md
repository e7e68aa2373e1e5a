# Status can blame a sound network just after a replica's restart

**Status: partly fixed.** It remains of [the same advice after `init`](operator-status-blames-the-network-after-init.md).

**How it showed.** The simulator showed two cases on sound links. Each lasted under a tenth of an election timeout.

| After | Status said | Cause, by the reports of that moment |
|---|---|---|
| A replica was down for a while, and regains its vote | "the network between them is down, or too slow" | Each end called the link only unproven. But `markBadLinks` also went by the beacons that the witness last heard from those ends, which still called it broken. |
| The primary restarts at once | "The primary is out of touch with replica 1: check the network" | Some voters are in an election, while others name a primary. `adviseAvailable` takes a voter that does not count for one that is cut off. |

**Fix of the first.** Beside a replica's own report, what the witness has heard of it only leaves a link unproven. So the count of proven spares is the same as before.

**An attempt at the second.** The advice was given only if some replica reported that it was the primary. The false advice then came a moment later, about voters that had yet to join the new primary.
One set of reports cannot tell those from voters that never hear it. That needs the age of the view in the reports.

**Test.** `TestStatusDoesNotBlameASoundNetworkAfterAFollowersRestart`, in `internal/testing/sim`. `TestStatusDoesNotBlameASoundNetworkAfterThePrimarysRestart` is expected to fail.

**Cost.** None.
