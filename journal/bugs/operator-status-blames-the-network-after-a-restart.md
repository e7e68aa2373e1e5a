# Status can blame a sound network just after a replica's restart

**Status: open.** It remains of [the same advice after `init`](operator-status-blames-the-network-after-init.md).

**How it shows.** The simulator shows two cases on sound links. Each lasted under a tenth of an election timeout.

| After | Status says | Cause, by the reports of that moment |
|---|---|---|
| A replica was down for a while, and regains its vote | "the network between them is down, or too slow" | Each end calls the link only unproven. But `markBadLinks` also goes by the beacons that the witness last heard from those ends, which still call it broken. |
| The primary restarts at once | "The primary is out of touch with replica 1: check the network" | Replica 1 has begun an election, while the other followers still name the old primary. `adviseAvailable` takes a voter that does not count for one that is cut off. |

**Fix to try.** Prefer a replica's own report to what a witness has heard of that replica. Nothing has been built.

**Test.** `TestStatusDoesNotBlameASoundNetworkAfterARestart`, in `internal/testing/sim`, is expected to fail in both cases.
