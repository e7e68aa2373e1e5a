# With one member away, the last spare fell behind without bound, so a second failure stopped three healthy replicas for over a minute

**Status: fixed.**

**How it showed.** In `promises/overload-then-failure`, one member lost power, and the load was more than another's link carried. A third was then frozen, and no write was acknowledged until it was thawed.

**Cause.** "The slowest voter is never the spare" was applied to the voters that were working. With one of five away, the only spare is also the slowest.

**Fix.** `Credit.spareLimit` holds the last spare too, except in a cluster of three. A voter that is too slow to be worth that counts as faulty, and status shows it as lagging. It is too slow
if its pace is under an eighth of the rate at which writes went before they were limited, or under 1.3 Mbit/s. Without those bounds, a nearly dead replica could all but stop a sound quorum.

**Test.** `TestTheLastSpareIsKeptWhileAMemberIsAway` in the simulator, where the stop falls from 74 s to under 2 s; `TestTheLastSpareSlowsWritesUnlessItIsFarTooSlow`.
The lab's scenario passed once, but on a machine so busy that the load did not fill the link, which proves little.

**Cost.** While one member is away, which for a rebuild may be hours, writes go no faster than the slowest of the other four. In the test that is 35% of what the other three could commit.
`max_follower_lag = 0` turns this off.

**What remains.** A sudden overload first leaves the spare some seconds behind, which takes up to 20 s to work off. Status allows no failure meanwhile.
In the test's cluster, a pause of another follower 3, 6, 10 and 15 s into the overload stopped commits for 5.4, 5.2, 4.3 and 3.1 s. That breaks no promise: three members are then faulty, and writes resume by themselves.
