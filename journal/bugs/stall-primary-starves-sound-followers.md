# A primary that got no entries to half of its followers stayed, and committed at the pace of a slow one

**Status: fixed.**

**How it showed.** The simulator's seed 9708 broke "a sound quorum carries the load within 5 s". Of seven members, 1, 2, 3 and 6 were sound.
The primary lost every frame of over 400 bytes, and 30% of its frames to 3 and 6. Once those two had missed a few entries, each message that would have mended the gap was too large, so they got only heartbeats.
Replica 5 had a thin link, so commits needed replica 4, whose processor was slow. Writes failed for as long as the faults lasted. Nothing was lost.

**Who found it.** The full run of the simulator's seeds, after other fixes had changed every schedule. The rule at fault is older than those fixes.

**Cause.** The progress monitor suspects the primary's links if a quorum of them are late, or if writes wait for the spare's. Here three of six were late, one too few, and credit was not holding writes for a spare.
Replica 4's link counted in the primary's favour, although that replica had itself reported that it was slow. So no trial was ever asked for.
It takes a fault of the primary that spares exactly a bare quorum, and a second fault within that quorum, which is why seeds seldom meet it.

**The first fix.** The primary also suspected its links while all of these held:

- The links that are not late make only a bare quorum, and a follower in it reports a slow disk or slow execution.
- Another follower answers heartbeats, but none of the entries sent to it has arrived for the monitor's patience, 0.9 s by default.
- A write has waited at the primary for twice the target for queueing delay.

The rest is as before: the symptom must last, and a successor must pass a trial. In seed 9708 the primary now hands over 1.9 s after the faults begin.

A first attempt counted writes that had waited for a third of the target. In one simulation it replaced a primary after 5 s, when the cluster had already begun to cope, and the handover itself failed some writes.

**The test** is `TestAPrimaryThatStarvesOneFollowerAndWaitsForASlowOneHandsOver` in `internal/replica/health`. It also checks that the primary stays if the quorum is sound or copes, if the follower is silent or gets some entries, or if the trial fails.

**Cost.** Trials in that situation, and a handover if one passes. No format or message changes. One of the 400 seeds from 1001 changed its schedule.
The rule is narrow on purpose: it does not act if entries still trickle to the sound followers, or if the slow follower does not report a fault.

**It failed on TCP.** An independent check ran the case on real processes. The kernel dropped large packets from the primary to two followers, and a third follower's flushes took 1.5 s. The primary stayed, and 8 of 423 writes succeeded, with the fix as without it.
On TCP the heartbeats wait behind the first lost segment, so the rule takes those followers for silent. A trial build that ignored their silence handed over in 3.7 s, but it would count dead followers too, and was not kept.

**Fix.** That special case has given way to [one rule](../judge-the-primary-by-its-service.md): the primary is failing if writes are late, and too few followers are both served in time and keep pace. A follower is live if its beacons arrive.
The tests are `TestAPrimaryHandsOverIfTheStarvedFollowersHeartbeatsAreHeldUpToo`, and `TestAPrimaryThatStarvesTwoFollowersBesideASlowDiskIsReplaced` in the simulator.
