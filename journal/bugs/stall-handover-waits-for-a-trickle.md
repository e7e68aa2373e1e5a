# A primary that heard too few followers drew out its handover, although they were a quorum

**Status: fixed.**

**How it showed.** A review suspected it, and the simulator confirmed it. The primary's outbound link falls to a few percent of the need, and it no longer hears one of its two followers.
Both followers are sound, yet writes failed for up to 15 s, against the promised 5 s.

**Cause.** [A handover in a bare quorum](stall-grey-primary-of-a-bare-quorum-stays.md) waits for as long as entries reach the successor, since the successor needs the old primary's vote.
That fix brought this bug: the primary took a member that it could not hear for one that was down.

**Fix.** The followers' beacons already say which of their links are good. A handover now counts on the vote of a member that some other voter reaches (`Monitor.ReachedByOthers`).
A primary may resign at any time, so safety does not rest on those reports.

**Test.** `TestAHandoverAwaitsNoTrickleIfTheFollowersAreAQuorum`; three of its six cases failed before. In 70 runs with three and five replicas, and with either direction lost, writes then failed for at most 3.2 s.
Twenty more runs first let a follower that is heard fall behind. Some of those show [another bug](stall-primary-that-hears-only-a-lagging-follower-stays.md).

**Cost.** In a bare quorum, a grey primary may resign too soon, and be elected again. That takes a member that died within the last second, or that the primary cannot hear and that has lost its vote,
or a follower of the first release, which reports no bad links. No message changes.
On a link of about 600 kbit/s or less, that [can repeat without end](stall-grey-primary-of-a-bare-quorum-stays.md).

**Review.** An independent review compared the simulator with and without the fix, in clusters of three and five, with a link at 7 to 30% of the need. In 30 runs the followers were a sound quorum.
Writes failed for over 5 s in 12 of those before, and for at most 3.1 s now. In 30 more, the unheard member had restarted, so that no quorum was sound. Seven of those used to recover within 26 s, and now had not after 40 s.
The fix stays, since it keeps a promise, and its cost takes one more fault.
